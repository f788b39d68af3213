"""The provision, gateway and sensor commands."""

import hashlib
import random
import sys
from contextlib import aclosing, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from rokstad.cli.options import ClusterOption
from rokstad.cli.output import format_cell
from rokstad.errors import InvalidInputError

if TYPE_CHECKING:
    from rokstad.protocol.link import RadioBudget

# The UDP address of a gateway unless another is given.
DEFAULT_GATEWAY_ADDRESS = "127.0.0.1:8399"


def provision_link(
    cluster: ClusterOption,
    output: Annotated[Path, typer.Option(metavar="DIR", file_okay=False)],
    links: Annotated[
        list[str] | None,
        typer.Option(
            "--link", metavar="ID", help="A link of the running cluster. --edge takes several."
        ),
    ] = None,
    edge: Annotated[
        bool, typer.Option("--edge", help="Register an edge collector, and write only its files.")
    ] = False,
    dam: Annotated[
        str | None, typer.Option(metavar="ID", help="With --edge: all links of this dam.")
    ] = None,
    name: Annotated[
        str | None,
        typer.Option(help="With --edge: its name.", show_default="the dam or first link"),
    ] = None,
    api_hosts: Annotated[
        list[str] | None,
        typer.Option("--api-host", metavar="HOST", help="With --edge: a name of its API's host."),
    ] = None,
    radio_profile: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="fsk or ideal. The options below override it.", show_default="fsk"
        ),
    ] = None,
    bytes_per_second: Annotated[int | None, typer.Option(help="The radio's budget.")] = None,
    packet_overhead_bytes: Annotated[int | None, typer.Option(help="Its own framing.")] = None,
    guard_ms: Annotated[float | None, typer.Option(help="The gap between two packets.")] = None,
    sensor_delay_ms: Annotated[
        float | None, typer.Option(help="A sensor's time from a sample or beacon to a packet.")
    ] = None,
    timestamp_jitter_ms: Annotated[
        float | None, typer.Option(help="The largest error of an arrival time, either way.")
    ] = None,
    max_packet_bytes: Annotated[int | None, typer.Option(help="The longest packet.")] = None,
    downlink_duty_cycle: Annotated[
        float | None, typer.Option(help="The share of any hour in which the gateway may transmit.")
    ] = None,
    former_devices: Annotated[
        bool,
        typer.Option("--former-devices", help="Include replaced, moved and retired devices."),
    ] = False,
) -> None:
    """Write the settings and keys of a link's gateway and sensors, or of an edge collector."""
    if edge:
        _provision_edge(cluster, output, links or [], dam, name, api_hosts or [])
        return
    if dam is not None or name is not None or api_hosts:
        raise InvalidInputError("--dam, --name and --api-host need --edge")
    if not links or len(links) > 1:
        raise InvalidInputError(f"--link must be given once, got {len(links or ())} values")
    link = links[0]

    from rokstad.configuration.model import Configuration
    from rokstad.context.settings import SENSOR_DIRECTORY, read_radio_key
    from rokstad.devices.device_files import GATEWAY_FILE, write_device_files
    from rokstad.net.session import ClusterSession
    from rokstad.net.transport import PeerKind
    from rokstad.processes import run_until_signal
    from rokstad.protocol.inventory import is_radio_link

    async def fetch_configuration() -> Configuration:
        async with aclosing(ClusterSession(cluster, PeerKind.ADMIN)) as session:
            return await session.fetch_configuration()

    budget = _build_budget(
        radio_profile,
        bytes_per_second=bytes_per_second,
        packet_overhead_bytes=packet_overhead_bytes,
        guard_ms=guard_ms,
        sensor_delay_ms=sensor_delay_ms,
        timestamp_jitter_ms=timestamp_jitter_ms,
        max_packet_bytes=max_packet_bytes,
        downlink_duty_cycle=downlink_duty_cycle,
    )
    radio_key = read_radio_key(cluster / SENSOR_DIRECTORY)
    configuration = run_until_signal(fetch_configuration())
    if link not in configuration.links or not is_radio_link(link):
        raise InvalidInputError(f"--link: the cluster has no link {link!r} with a radio")
    config = configuration.build_link_config(link, radio_key, budget)
    sensor_ids = write_device_files(config, output, includes_former=former_devices)
    for path, device in ((output / GATEWAY_FILE, link), *sensor_ids.items()):
        typer.echo(f"{path}\t{format_cell(device)}")


def _provision_edge(
    cluster: Path,
    output: Path,
    links: list[str],
    dam: str | None,
    name: str | None,
    api_hosts: list[str],
) -> None:
    from rokstad.admin.administrator import Administrator
    from rokstad.admin.edges import register_edge
    from rokstad.cli.cluster_sensors import create_author
    from rokstad.context.settings import SENSOR_DIRECTORY, read_radio_key
    from rokstad.edge.edge_file import write_edge_file
    from rokstad.protocol.inventory import is_radio_link

    if (dam is None) == (not links):
        raise InvalidInputError("--edge needs either --dam or --link")
    radio_key = read_radio_key(cluster / SENSOR_DIRECTORY)
    if dam is not None:
        with Administrator(cluster) as administrator:
            inventory = administrator.fetch_configuration().links
        links = [link for link in filter(is_radio_link, inventory) if inventory[link][0].dam == dam]
        if not links:
            raise InvalidInputError(f"--dam: the cluster has no dam {dam!r} with a radio link")
    name = (dam or links[0]) if name is None else name
    configuration = register_edge(cluster, name, links, output, create_author(""), api_hosts)
    path = write_edge_file(configuration, name, radio_key, output)
    typer.echo(f"{path}\t{format_cell(name)}")


def start_gateway(
    file: Annotated[Path, typer.Argument(help="The gateway.toml from `rokstad provision`.")],
    cluster: ClusterOption,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="UDP address for sensors or a forwarder.")
    ] = DEFAULT_GATEWAY_ADDRESS,
    airtime_file: Annotated[
        Path | None,
        typer.Option(
            help="Keeps the duty cycle across restarts.", show_default="in the user's cache"
        ),
    ] = None,
    edge: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT",
            envvar="ROKSTAD_EDGE",
            help="The --listen of the link's edge collector.",
        ),
    ] = None,
) -> None:
    """Relay one link's radio packets between UDP and the cluster, until SIGINT or SIGTERM."""
    from platformdirs import user_cache_path

    from rokstad.devices.device_files import GatewayFile, read_device_file
    from rokstad.devices.gateway_process import drive_gateway
    from rokstad.node.logs import configure_logging
    from rokstad.processes import run_until_signal

    address, settings = parse_address("--listen", listen), read_device_file(file, GatewayFile)
    edge_address = parse_address("--edge", edge) if edge else None
    configure_logging(link=settings.link)
    name = hashlib.blake2s(f"{settings.link} {listen}".encode(), digest_size=8).hexdigest()
    airtime_path = airtime_file or user_cache_path("rokstad") / "airtime" / f"{name}.json"
    with suppress(KeyboardInterrupt):
        run_until_signal(drive_gateway(settings, cluster, address, airtime_path, edge_address))


def start_sensor(
    file: Annotated[Path, typer.Argument(help="The sensor's file from `rokstad provision`.")],
    gateway: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="UDP address of the link's gateway.")
    ] = DEFAULT_GATEWAY_ADDRESS,
    flash: Annotated[
        Path | None, typer.Option(help="File of the 72-hour buffer.", show_default="FILE as .flash")
    ] = None,
    latest: Annotated[
        bool, typer.Option("--latest", help="Accept live input that looks like a recording.")
    ] = False,
    reassign_flash: Annotated[
        bool,
        typer.Option("--reassign-flash", help="Keep the flash of this sensor's former address."),
    ] = False,
) -> None:
    """Run one sensor. It samples a pipe or terminal each second, or replays a regular file."""
    from rokstad.devices.sample_input import open_sample_input
    from rokstad.machine_clocks import LocalClock
    from rokstad.node.logs import configure_logging

    # Sampling starts before the slow imports.
    configure_logging()
    clock = LocalClock()
    sample_input = open_sample_input(
        sys.stdin.fileno(), clock.read_time_us, refuses_recordings=not latest
    )
    start_us = clock.read_time_us()

    from rokstad.devices.device_files import SensorFile, read_device_file
    from rokstad.devices.file_flash import Installation, open_flash
    from rokstad.devices.sensor_process import drive_sensor

    address, settings = parse_address("--gateway", gateway), read_device_file(file, SensorFile)
    configure_logging(sensor_id=settings.sensor_id)
    description = f"{settings.sensor_id} ({settings.link}, address {settings.provisioning.address})"
    installation = Installation(description, settings.sensor_id, settings.provisioning.error_bound)
    flash_path = flash or file.with_suffix(".flash")
    with open_flash(
        flash_path,
        installation,
        random.SystemRandom(),
        may_reassign=reassign_flash,
    ) as opened_flash:
        drive_sensor(
            settings.provisioning,
            opened_flash,
            sample_input.read_sample,
            address,
            clock=clock,
            start_us=start_us,
        )


def _build_budget(profile: str | None, **options: float | None) -> "RadioBudget":
    from rokstad.protocol.radio_limits import validate_budget
    from rokstad.protocol.radio_profiles import DEFAULT_RADIO_PROFILE, RADIO_PROFILES

    profile = DEFAULT_RADIO_PROFILE if profile is None else profile
    if profile not in RADIO_PROFILES:
        names = " or ".join(RADIO_PROFILES)
        raise InvalidInputError(f"--radio-profile must be {names}, got {profile!r}")
    overrides = {name: value for name, value in options.items() if value is not None}
    budget = replace(RADIO_PROFILES[profile], **overrides)
    validate_budget(budget)
    return budget


def parse_address(option: str, text: str) -> tuple[str, int]:
    """Return the host and the port in the value `text` of `option`."""
    host, _, port = text.rpartition(":")
    if not (host.strip("[]") and port.isdecimal() and len(port) <= 5 and 0 < int(port) < 1 << 16):
        raise InvalidInputError(f"{option} must be HOST:PORT, got {text!r}")
    return host.strip("[]"), int(port)
