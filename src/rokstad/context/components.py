"""The parts of a node that can report a problem."""

from typing import Literal

Component = Literal[
    "disk_space",
    "disk_writes",
    "disk_integrity",
    "archive",
    "replicas",
    "restore",
    "collectors",
    "load",
    "configuration",
    "etcd_member",
    "etcd_lease",
    "certificates",
    "alarms",
    "notifications",
    "mqtt",
    "drift",
]
