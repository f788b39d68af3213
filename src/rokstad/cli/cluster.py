"""The commands that create and run a cluster."""

import contextlib
import time
from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli import (
    cluster_backup,
    cluster_keys,
    cluster_nodes,
    cluster_sensors,
    cluster_settings,
    edge,
    recovery,
    upgrade,
)
from rokstad.cli.cluster_options import (
    DEFAULT_BASE_PORT,
    DirectoryArgument,
    HostsOption,
    NodesOption,
    ZonesOption,
    split_list,
)
from rokstad.protocol.link import DEFAULT_MAX_AGE

cluster_app = typer.Typer(help="Create, run and change a cluster.", no_args_is_help=True)


@cluster_app.command("init")
def initialize_cluster(
    directory: DirectoryArgument,
    sensors: Annotated[Path, typer.Option(metavar="CSV", help="The inventory, as sensors.csv.")],
    nodes: NodesOption = None,
    hosts: HostsOption = "",
    zones: ZonesOption = "",
    replicas: Annotated[
        int | None, typer.Option(help="Copies of each link.", show_default="1, 3 or 5")
    ] = None,
    base_port: Annotated[
        int, typer.Option(help="First port on each host. A node uses four.")
    ] = DEFAULT_BASE_PORT,
    max_age: Annotated[
        int, typer.Option(help="Target seconds from sample to consumer. It cannot change later.")
    ] = DEFAULT_MAX_AGE,
) -> None:
    """Write the keys and the configuration of a new cluster to DIR."""
    from rokstad.admin.creation import create_cluster

    inventory = cluster_sensors.read_checked_inventory(sensors)
    configuration = create_cluster(
        directory,
        inventory,
        base_port=base_port,
        node_count=nodes,
        hosts=split_list(hosts),
        zones=split_list(zones),
        replica_count=replicas,
        max_age=max_age,
    )
    typer.echo(
        f"Wrote {directory}. Nodes: {len(configuration.nodes)}, links: {len(configuration.links):,}"
        f", sensors: {len(inventory):,}, replicas of each link: {configuration.replica_count}."
    )
    cluster_nodes.print_zone_risks(configuration)
    if hosts:
        cluster_nodes.print_start_commands(directory, configuration.nodes.values())
    else:
        typer.echo(f"Start it with: rokstad cluster up {directory}")


@cluster_app.command("up")
def run_cluster(directory: DirectoryArgument) -> None:
    """Run all the nodes of a local cluster, and any that are added, until SIGINT or SIGTERM."""
    from rokstad.admin.local_cluster import LocalCluster
    from rokstad.errors import RokstadError
    from rokstad.processes import interrupt_on_signals

    interrupt_on_signals()
    started: set[str] = set()
    with (
        contextlib.suppress(KeyboardInterrupt),
        LocalCluster(directory, has_log_files=False) as cluster,
    ):
        while True:
            names = [name for name in cluster.list_nodes() if name not in started]
            cluster.start_nodes(*names)
            started.update(names)
            for name, process in list(cluster.processes.items()):
                if process.poll() is not None:
                    typer.echo(f"{name} exited with status {process.returncode}", err=True)
                    cluster.kill_nodes(name)
            if not cluster.processes:
                raise RokstadError("every node has exited")
            time.sleep(0.5)


cluster_app.command("show")(cluster_settings.show_configuration)
cluster_app.command("set")(cluster_settings.change_settings)
cluster_app.command("add-nodes")(cluster_nodes.add_nodes)
cluster_app.command("drain-node")(cluster_nodes.drain_node)
cluster_app.command("remove-node")(cluster_nodes.remove_node)
cluster_app.command("remove-zone")(cluster_nodes.remove_zone)
cluster_app.command("replace-node")(cluster_nodes.replace_node)
cluster_app.command("finalize-upgrade")(upgrade.finalize_upgrade)
cluster_app.command("backup")(cluster_backup.back_up_cluster)
cluster_app.command("verify-backup")(cluster_backup.verify_backup)
cluster_app.command("restore")(cluster_backup.restore_cluster)
cluster_app.command("recover")(recovery.recover_cluster)
cluster_app.command("add-sensors")(cluster_sensors.add_sensors)
cluster_app.command("replace-sensors")(cluster_sensors.replace_sensors)
cluster_app.command("reconfigure-sensors")(cluster_sensors.reconfigure_sensors)
cluster_app.command("move-sensors")(cluster_sensors.move_sensors)
cluster_app.command("retire-sensors")(cluster_sensors.retire_sensors)
cluster_app.command("abandon-spool")(edge.abandon_spool)
cluster_app.command("revoke-edge")(edge.revoke_edge)
cluster_app.command("reinstate-edge")(edge.reinstate_edge)
cluster_app.command("create-admin-token")(cluster_keys.create_admin_token)
cluster_app.command("renew-certificates")(cluster_keys.renew_certificates)
cluster_app.command("rotate-authorities")(cluster_keys.rotate_authorities)
cluster_app.command("rotate-link-key")(cluster_keys.rotate_link_key)
cluster_app.command("rotate-radio-key")(cluster_keys.rotate_radio_key)
