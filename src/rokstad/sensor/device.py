"""The sensor's state machine. It performs no I/O, and all its times are local clock readings."""

from typing import NamedTuple

import msgspec

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.hash_tree import Layout, encode_lane
from rokstad.codec.quantizer import quantize_values
from rokstad.codec.self_contained import encode_block
from rokstad.protocol import uplink
from rokstad.protocol.beacon import Beacon, decode_beacon
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import INITIAL_RATE, Coding, Epoch, Mode, Rate, RateVersion
from rokstad.protocol.schedule import Airtime
from rokstad.sensor.clock import LinkClock
from rokstad.sensor.flash import LINK_CLOCK_ID, Flash
from rokstad.sensor.provisioning import Provisioning

# Without beacons the clock is no longer exact enough for a slot, and probably nobody listens.
BEACON_TIMEOUT_SECONDS = 150


class Settings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rate with its version, and the last beacon that changed the sensor's state."""

    rate: Rate = INITIAL_RATE
    epoch: Epoch = INITIAL_RATE.version.epoch
    beacon_second: int | None = None
    acknowledged_until: int | None = None


class Reception(NamedTuple):
    """The seconds that a beacon newly acknowledged, and the beacon if it grants airtime."""

    acknowledged: Range | None = None
    granting_beacon: Beacon | None = None


_NO_NEWS = Reception()


class Sensor:
    """One sensor. A reboot is a new instance on the same flash."""

    def __init__(self, provisioning: Provisioning, flash: Flash) -> None:
        self.clock = LinkClock()
        self._provisioning = provisioning
        self._airtime = Airtime(provisioning.budget)
        self._flash = flash
        self.settings = (
            msgspec.msgpack.decode(flash.settings, type=Settings) if flash.settings else Settings()
        )
        self._beacon_second = self.settings.beacon_second
        self._is_paused = False

    def record_samples(self, start: int, values: FloatArray, clock_id: int = LINK_CLOCK_ID) -> None:
        """Store one sample per second of the clock `clock_id` from `start`. NaN means no sample."""
        self._flash.append_symbols(start, quantize_values(values), clock_id)

    def get_slot_packet(self, second: int) -> Packet | None:
        """Return the periodic packet of link time `second`, after that second's sample."""
        rate, length = self.settings.rate, self._provisioning.block_length
        if (
            (second + 1) % length != self._provisioning.phase
            or rate.coding is None
            or self._is_paused
            or not self.clock.is_set
            or self._beacon_second is None
            or not 0 <= second - self._beacon_second <= BEACON_TIMEOUT_SECONDS
        ):
            return None
        start = second + 1 - length
        symbols = self._flash.read_block(start, second + 1)
        if symbols is None:
            return None
        payload = self._encode_block(start, symbols, rate.version, rate.coding)
        return self._create_packet(second, self._airtime.get_slot_start(rate.slot_offset), payload)

    def receive_beacon(self, payload: bytes, *, local_us: int) -> Reception | None:
        """Handle a downlink packet that ended at `local_us`. Return None if it is refused."""
        epoch = self.settings.epoch
        second = (self.clock.to_link_time(local_us) + MICROSECONDS // 2) // MICROSECONDS
        beacon = decode_beacon(payload, self._provisioning.beacon_key, second, epoch)
        if (
            beacon is None
            or (beacon.is_sync and beacon.epoch < epoch)
            or not self._is_newer(beacon)
            or not self.clock.synchronize(local_us, beacon.second * MICROSECONDS)
        ):
            return None
        self._beacon_second, self._is_paused = beacon.second, beacon.is_paused
        acknowledged = None
        if beacon.is_sync or beacon.commands or beacon.acknowledgement:
            acknowledged = self._update_settings(beacon)
        for grant in beacon.grants:
            if self._is_addressed(grant.end, grant.rank):
                return Reception(acknowledged, beacon)
        return Reception(acknowledged) if acknowledged else _NO_NEWS

    def answer_grants(self, beacon: Beacon) -> list[Packet]:
        """Return the packets that `beacon` grants, after the sample of `beacon.second`."""
        starts = self._airtime.get_grant_starts(
            [grant.size for grant in beacon.grants], beacon.reserve
        )
        packets = []
        for grant, start_us in zip(beacon.grants, starts, strict=True):
            if self._is_addressed(grant.end, grant.rank):
                payload = (
                    self._answer_block(grant) if grant.span else self._answer_status(grant, beacon)
                )
                if payload:
                    packets.append(self._create_packet(beacon.second, start_us, payload))
        return packets

    def _is_newer(self, beacon: Beacon) -> bool:
        # A greater epoch is newer whatever its time, so a gateway clock that was once far ahead
        # does not lock the sensor out.
        return (
            self._beacon_second is None
            or beacon.second > self._beacon_second
            or beacon.epoch > self.settings.epoch
        )

    def _is_addressed(self, end: int, rank: int) -> bool:
        own = self._provisioning
        return rank == own.rank and end % own.block_length == own.phase

    def _update_settings(self, beacon: Beacon) -> Range | None:
        """Store the beacon's epoch, rate and acknowledgement in one write."""
        old = self.settings
        rate = old.rate
        for command in beacon.commands:
            if (
                self._is_addressed(command.end, command.rank)
                and command.rate.version > rate.version
            ):
                rate = command.rate
        acknowledged = self._get_acknowledged_range(beacon)
        if acknowledged or rate is not old.rate or beacon.epoch != old.epoch:
            until = acknowledged[1] if acknowledged else old.acknowledged_until
            self.settings = Settings(rate, beacon.epoch, beacon.second, until)
            self._flash.write_settings(msgspec.msgpack.encode(self.settings))
        return acknowledged

    def _get_acknowledged_range(self, beacon: Beacon) -> Range | None:
        acknowledgement, bounds = beacon.acknowledgement, self._flash.bounds
        if acknowledgement is None or bounds is None:
            return None
        if not any(
            low <= self._provisioning.address < high for low, high in acknowledgement.ranges
        ):
            return None
        start = self._flash.get_oldest_second()
        if (previous_end := self.settings.acknowledged_until) is not None:
            start = max(start, previous_end)
        end = min(acknowledgement.until, bounds.next_second)
        return (start, end) if start < end else None

    def _answer_block(self, grant: Grant) -> bytes | None:
        start = grant.end - grant.span * self._provisioning.block_length
        symbols = self._flash.read_block(start, grant.end)
        if symbols is None:
            return uplink.NOT_SAMPLED if grant.kind.has_tag else None
        if grant.kind == GrantKind.FRAGMENT:
            return uplink.encode_fragment(encode_block(symbols), grant)
        if grant.kind == GrantKind.INCREMENT:
            seed = uplink.derive_seed(self._provisioning.sensor_key, start)
            layout = Layout(8 * grant.size, grant.profile)
            return encode_lane(symbols, layout, seed=seed, lane=grant.index).to_bytes(grant.size)
        return self._encode_block(start, symbols, *uplink.get_grant_rate(grant))

    def _answer_status(self, grant: Grant, beacon: Beacon) -> bytes | None:
        bounds = self._flash.bounds
        if bounds is None:
            return None
        oldest_second = self._flash.get_oldest_second()
        status = uplink.Status(bounds.first_second, oldest_second, self.settings.rate)
        body = uplink.encode_status(status)
        if grant.kind == GrantKind.FRAGMENT:
            return uplink.encode_fragment(body, grant)
        key = self._provisioning.sensor_key
        tag = uplink.compute_status_tag(key, beacon.second, beacon.epoch, body, grant.tag_bits)
        return uplink.encode_message(*uplink.get_grant_rate(grant), tag, body)

    def _encode_block(
        self, start: int, symbols: IntArray, version: RateVersion, coding: Coding
    ) -> bytes:
        key = self._provisioning.sensor_key
        tag = uplink.compute_block_tag(key, start, symbols, version, coding)
        if coding.mode == Mode.SELF_CONTAINED:
            return uplink.encode_message(version, coding, tag, encode_block(symbols))
        return uplink.encode_syndrome(version, coding, tag, symbols, uplink.derive_seed(key, start))

    def _create_packet(self, second: int, start_us: int, payload: bytes) -> Packet:
        return Packet(self.clock.to_local_time(second * MICROSECONDS + start_us), payload)
