"""Settings, keys and packets of one radio link."""

import hashlib

import msgspec

from rokstad.protocol.inventory import SensorInfo

MICROSECONDS = 1_000_000
MASTER_KEY_BYTES = 32
DEFAULT_MAX_AGE = 60
# The lowest `max_age`, in seconds.
MIN_MAX_AGE = 6
# The highest `max_age`, in seconds.
MAX_MAX_AGE = 600
# A second must hold one packet of this size, after the packet overhead.
MIN_PAYLOAD_BYTES_PER_SECOND = 20
MAX_BYTES_PER_SECOND = 100_000


class Packet(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Bytes on a link. `time_us` is the start of a transmission or the end of an arrival."""

    time_us: int
    payload: bytes


class RadioBudget(msgspec.Struct, frozen=True):
    """The properties of a link's radio that the collector knows."""

    bytes_per_second: int = 250
    packet_overhead_bytes: int = 0
    guard_ms: float = 0.0
    sensor_delay_ms: float = 0.0
    timestamp_jitter_ms: float = 0.0
    max_packet_bytes: int = 100000
    downlink_duty_cycle: float = 1.0


class LinkConfig(msgspec.Struct, frozen=True):
    """What the collector and the sensors of a link agree on. `sensors` is indexed by address."""

    link: str
    sensors: tuple[SensorInfo, ...]
    master_key: bytes
    budget: RadioBudget = RadioBudget()
    max_age: int = DEFAULT_MAX_AGE

    def __repr__(self) -> str:
        """Omit the key, so that it cannot reach a log."""
        return f"LinkConfig(link={self.link!r}, sensor_count={len(self.sensors)})"

    def derive_beacon_key(self) -> bytes:
        """Return the key that authenticates the link's beacons."""
        return self._derive_key(b"beacon", self.link)

    def derive_witness_key(self, incarnation: tuple[int, int]) -> bytes:
        """Return the key that authenticates what the link's gateway keeps for its owners."""
        return self._derive_key(b"witness", self.link, *incarnation)

    def derive_sensor_key(self, address: int) -> bytes:
        """Return a sensor's own key, which binds its tags to its installation and error bound."""
        sensor = self.sensors[address]
        context = sensor.sensor_id, self.link, address, float(sensor.error_bound)
        if sensor.installation_id:
            return self._derive_key(b"sensor", *context, sensor.installation_id)
        return self._derive_key(b"sensor", *context)

    def _derive_key(self, purpose: bytes, *context: str | float) -> bytes:
        message = msgspec.msgpack.encode(context)
        return hashlib.blake2s(message, key=self.master_key, person=purpose).digest()
