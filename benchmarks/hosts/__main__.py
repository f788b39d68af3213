"""Run a fleet of any size on separate machines, and print where the time goes.

`prepare` writes a cluster's directory, which every machine needs. Then each node's machine runs
`node`, with `--history-days` after `template` and `history`. Each field machine runs `field` for
its part of the sensors. Inject faults from outside, and run `node` again after a power loss.
`report` reads the collected output directories.
"""

import argparse
from pathlib import Path

from benchmarks.hosts import field, node, report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, function) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(function=function)
        return command

    command = add_command("prepare", field.prepare_cluster)
    command.add_argument("cluster", type=Path)
    command.add_argument("--hosts", required=True, help="the host of each node, as A,B,...")
    command.add_argument("--zones", required=True, help="the zone of each node, as A,B,...")
    command.add_argument("--sensors", type=int, default=100_000, help="sensors per part")
    command.add_argument("--parts", type=int, default=6, help="number of field machines")
    command.add_argument("--seed", type=int, default=101)
    command.add_argument("--history-days", type=int, default=0, help="the depth of the archive")

    command = add_command("template", field.write_template)
    command.add_argument("cluster", type=Path)
    command.add_argument("template", type=Path, help="a new directory on the node's file system")

    command = add_command("history", field.install_history)
    command.add_argument("cluster", type=Path)
    command.add_argument("template", type=Path)
    command.add_argument("node", type=Path, help="such as CLUSTER/node-03")
    command.add_argument("--start", type=int, required=True, help="that of `field`")

    command = add_command("node", node.run_node)
    command.add_argument("node", type=Path, help="such as CLUSTER/node-03")
    command.add_argument("--output", type=Path, required=True)

    command = add_command("field", field.run_part)
    command.add_argument("cluster", type=Path)
    command.add_argument("part", type=int, help="from 0")
    command.add_argument("--seconds", type=int, default=1020)
    command.add_argument(
        "--start",
        type=int,
        default=0,
        help="the earliest Unix time to begin; with a history, the exact one",
    )
    command.add_argument("--earthquake", type=int, metavar="SECOND", help="at the last dams")
    command.add_argument(
        "--backhaul-outage",
        type=int,
        nargs=2,
        metavar=("SECOND", "DURATION"),
        help="of the last dam, which gets an edge collector",
    )
    command.add_argument(
        "--saturate",
        dest="is_saturating",
        action="store_true",
        help="run as fast as the nodes allow, with one stream",
    )
    command.add_argument("--directory", type=Path, required=True, help="for the large files")
    command.add_argument("--output", type=Path, required=True)

    command = add_command("report", report.print_report)
    command.add_argument("outputs", type=Path, nargs="+")
    command.add_argument(
        "--phase",
        nargs=3,
        action="append",
        required=True,
        metavar=("NAME", "START", "END"),
        help="repeatable; in seconds from the first reading",
    )
    options = vars(parser.parse_args())
    options.pop("function")(**options)


if __name__ == "__main__":
    main()
