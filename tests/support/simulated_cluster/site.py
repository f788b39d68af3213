"""The sensors, the radios and one gateway process for all links."""

from collections.abc import Sequence
from functools import partial

from rokstad.configuration.model import Configuration
from rokstad.formats.scenario import RadioOutage, RadioSettings, SensorReboot
from rokstad.gateway.host import GatewayHost
from rokstad.protocol.beacon import Beacon, RateCommand, decode_beacon
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.rates import Epoch, Session
from rokstad.protocol.records import Block
from rokstad.protocol.schedule import BlockGrid
from rokstad.protocol.witness import Witness
from rokstad.simulation.field import LinkField
from tests.support.simulated_cluster.history import Acknowledgement, History, SentCommand
from tests.support.simulated_cluster.network import Network
from tests.support.simulated_cluster.node import GATEWAY_NAME, RADIO_KEY
from tests.support.simulated_cluster.scheduler import Process, Scheduler


class Site(Process):
    """The sensors keep sampling while the gateway process is down or paused."""

    def __init__(
        self,
        scheduler: Scheduler,
        network: Network,
        history: History,
        configuration: Configuration,
        *,
        radio: RadioSettings,
        events: Sequence[RadioOutage | SensorReboot],
        flash_capacity: int,
        first_row: int,
    ) -> None:
        super().__init__(GATEWAY_NAME, scheduler)
        self._network = network
        self._history = history
        self.checks_beacons = True
        # By link, what the gateway's disk holds.
        self.witness_files: dict[str, Witness] = {}
        # The commands with a coding. Any other only admits a device or sets its limits.
        self.coding_count = self.late_beacon_count = 0
        self._beacon_sources: dict[str, tuple[str, Epoch]] = {}
        self._node_names = list(configuration.nodes)
        self._configs = {
            link: configuration.build_link_config(link, RADIO_KEY, radio.budget)
            for link in configuration.links
        }
        self.fields = {
            link: LinkField(
                config,
                radio=radio,
                events=[event for event in events if event.link == link],
                seed=scheduler.rng.getrandbits(32),
                start=history.start + first_row,
                chunks=iter([history.samples[link][first_row:]]),
                flash_capacity=flash_capacity,
            )
            for link, config in self._configs.items()
        }
        scheduler.call_later(1.0, self._run_second)

    def start_process(self) -> None:
        if not self.is_running:
            budgets = {link: config.budget for link, config in self._configs.items()}
            self.host = GatewayHost(budgets, self._node_names, self.scheduler.create_rng())
            for link, witness in self.witness_files.items():
                self.host.gateways[link].witness = witness
            self.is_running = True

    def receive_frame(self, sender: str, frame: bytes) -> None:
        for link, packet in self.host.receive_frame(sender, frame):
            is_on_time = self.fields[link].transmit_beacon(packet)
            self.late_beacon_count += not is_on_time
            if is_on_time and self.checks_beacons:
                self._record_commands(link, self._decode_beacon(sender, link, packet))

    def advance_time(self, now: float) -> None:
        self.host.advance_time(now)
        self.witness_files = {link: each.witness for link, each in self.host.gateways.items()}

    def flush_output(self) -> None:
        for node, frame in self.host.drain_frames():
            self._network.send_frame(self.name, node, frame)

    def _run_second(self) -> None:
        self.scheduler.call_later(1.0, self._run_second)
        for link, field in self.fields.items():
            arrivals = field.run_second()
            if self.is_running:
                self.apply_input(partial(self.host.submit_tick, link, field.second, arrivals))
            for address, start, end, _ in field.drain_log().acknowledgements:
                self._history.events.append(
                    Acknowledgement(link, [Block(address, start, end, b"")])
                )

    def _decode_beacon(self, sender: str, link: str, packet: Packet) -> Beacon:
        """It has the gateway's epoch, or continues the beacons of the same sender."""
        key, epoch = self._configs[link].derive_beacon_key(), self.host.gateways[link].epoch
        second = packet.time_us // MICROSECONDS
        grid = BlockGrid.from_config(self._configs[link])
        decode_packet = partial(decode_beacon, packet.payload, key, grid.rotation, second)
        beacon = decode_packet(Session(epoch, 0, len(grid.positions)))
        previous_sender, previous_epoch = self._beacon_sources.get(link, (None, epoch))
        if beacon is None and sender == previous_sender:
            beacon = decode_packet(Session(previous_epoch, 0, len(grid.positions)))
        assert beacon is not None, f"the beacon of second {second} is not of the gateway's {epoch}"
        self._beacon_sources[link] = sender, beacon.session.epoch
        return beacon

    def _record_commands(self, link: str, beacon: Beacon) -> None:
        commands = [item for item in beacon.announcements if isinstance(item, RateCommand)]
        self.coding_count += sum(command.coding is not None for command in commands)
        self._history.events += [SentCommand(link, command) for command in commands]
