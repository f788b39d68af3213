"""Bit fields of packets, most significant bit first."""


class MalformedPacketError(Exception):
    """A packet does not follow its format."""


_MAX_PREFIX_BITS = 40


class BitWriter:
    """Appends fields to a packet."""

    def __init__(self) -> None:
        self._value = 0
        self.bit_count = 0

    def copy_writer(self) -> "BitWriter":
        """Return a writer with the same fields, which can be continued separately."""
        writer = BitWriter()
        writer.write_bits(self._value, self.bit_count)
        return writer

    def write_bits(self, value: int, bit_count: int) -> None:
        """Append `value`, which must be in [0, 2**bit_count)."""
        if value >> bit_count:
            raise ValueError(f"value must be in [0, 2**{bit_count}), got {value}")
        self._value = self._value << bit_count | value
        self.bit_count += bit_count

    def write_number(self, value: int, order: int = 0) -> None:
        """Append the exponential Golomb code of `value`."""
        if value < 0:
            raise ValueError(f"value must not be negative, got {value}")
        value += 1 << order
        bit_count = 2 * value.bit_length() - order - 1
        self._value = self._value << bit_count | value
        self.bit_count += bit_count

    def write_signed(self, value: int, order: int = 0) -> None:
        """Append the exponential Golomb code of `value`'s index in 0, 1, -1, 2, -2, ..."""
        self.write_number(2 * abs(value) - (value > 0), order)

    def write_unary(self, value: int, limit: int) -> None:
        """Append `value` zeros, and a one unless `value` is `limit`."""
        self.write_bits(value < limit, value + (value < limit))

    def to_bytes(self) -> bytes:
        """Return the fields, padded with zero bits."""
        return (self._value << -self.bit_count % 8).to_bytes((self.bit_count + 7) // 8)


class BitReader:
    """Consumes the fields of a packet."""

    def __init__(self, data: bytes) -> None:
        self._value = int.from_bytes(data)
        self.remaining_bits = 8 * len(data)

    @property
    def is_at_padding(self) -> bool:
        """Whether only zero bits remain."""
        return not self._value

    def read_bits(self, bit_count: int) -> int:
        """Return the next `bit_count` bits."""
        if bit_count > self.remaining_bits:
            raise MalformedPacketError(f"expected {bit_count} bits, got {self.remaining_bits}")
        self.remaining_bits -= bit_count
        value = self._value >> self.remaining_bits
        self._value ^= value << self.remaining_bits
        return value

    def read_signed(self, order: int = 0) -> int:
        """Return the next signed exponential Golomb number."""
        index = self.read_number(order)
        return (index + 1) // 2 if index % 2 else -index // 2

    def read_unary(self, limit: int) -> int:
        """Return the next unary number, which is at most `limit`."""
        value = min(self.remaining_bits - self._value.bit_length(), limit)
        self.read_bits(value + (value < limit))
        return value

    def read_number(self, order: int = 0) -> int:
        """Return the next exponential Golomb number."""
        zero_count = self.remaining_bits - self._value.bit_length()
        if zero_count > _MAX_PREFIX_BITS:
            raise MalformedPacketError(f"number has a prefix of {zero_count} zero bits")
        return self.read_bits(2 * zero_count + order + 1) - (1 << order)
