"""How many bytes an upload may have in flight, so that it queues little in the backhaul."""

import math

# The window stops growing at this queueing delay, or at this share of a longer round trip. On a
# slow backhaul, a single piece takes a tenth of a second.
_TARGET_DELAY_SECONDS = 0.15
_TARGET_DELAY_SHARE = 0.5
_MIN_BYTES = 8 << 10
_MAX_BYTES = 4 << 20
# The window holds about this many pieces.
_PIECE_COUNT = 8
_MIN_PIECE_BYTES = 4 << 10
# The shortest round trip is forgotten after one or two such periods, since the route can change.
_BASE_PERIOD_SECONDS = 600.0
# After this long without a delivery, the backhaul may be another one.
_IDLE_SECONDS = 10.0
# The rate is measured over periods of this length.
_RATE_PERIOD_SECONDS = 5.0


class UploadWindow:
    """Delay-based congestion control: each round trip scales the window toward the target delay.

    TCP alone would fill the buffers of a slow backhaul, behind which live readings then wait.
    """

    def __init__(self) -> None:
        self.size = 2.0 * _MIN_BYTES
        self.used_bytes = 0
        self.bytes_per_second = 0.0
        # The shortest round trip of the present and of the previous period.
        self._base_seconds = [math.inf, math.inf]
        self._base_time = self._rate_time = self._delivery_time = 0.0
        self._period_bytes = 0

    @property
    def has_room(self) -> bool:
        return self.used_bytes < self.size

    @property
    def round_trip_seconds(self) -> float:
        """The shortest recent round trip, or infinity before the first."""
        return min(self._base_seconds)

    @property
    def piece_bytes(self) -> int:
        return max(int(self.size) // _PIECE_COUNT, _MIN_PIECE_BYTES)

    def record_delivery(self, byte_count: int, round_trip_seconds: float, now: float) -> None:
        """Account for a confirmed piece, which `used_bytes` still includes."""
        if now - self._delivery_time >= _IDLE_SECONDS:
            self.size, self._base_seconds = 2.0 * _MIN_BYTES, [math.inf, math.inf]
        self._delivery_time = now
        if now - self._base_time >= _BASE_PERIOD_SECONDS:
            self._base_seconds, self._base_time = [math.inf, self._base_seconds[0]], now
        round_trip_seconds = max(round_trip_seconds, 0.001)
        self._base_seconds[0] = min(self._base_seconds[0], round_trip_seconds)
        base_seconds = self.round_trip_seconds
        delay_seconds = max(_TARGET_DELAY_SECONDS, _TARGET_DELAY_SHARE * base_seconds)
        gain = (base_seconds + delay_seconds) / round_trip_seconds - 1
        # A window that is not in use says nothing about the capacity.
        max_gain = float(2 * self.used_bytes >= self.size)
        self.size += byte_count * min(max(gain, -0.5), max_gain)
        self.size = min(max(self.size, _MIN_BYTES), _MAX_BYTES)
        self._period_bytes += byte_count

    def update_rate(self, now: float) -> None:
        if (elapsed_seconds := now - self._rate_time) >= _RATE_PERIOD_SECONDS:
            self.bytes_per_second = self._period_bytes / elapsed_seconds
            self._rate_time, self._period_bytes = now, 0
