"""The coordinator's deferral of planned changes of owner."""

import asyncio
from types import SimpleNamespace

import msgspec

from rokstad.errors import UnavailableError
from rokstad.ownership.ownership_transfers import OwnershipTransfers
from tests.support.simulated_cluster.cluster import ClusterOptions, build_configuration


def test_only_a_live_owner_keeps_its_link_while_a_reachable_successor_is_cold():
    warm_nodes = set()

    async def send_request(node, *_arguments, **_options):
        if node == "E":
            raise UnavailableError("connection refused")
        return msgspec.msgpack.encode(node in warm_nodes)

    context = SimpleNamespace(
        configuration=build_configuration(ClusterOptions(link_count=3)),
        owners={"link-0": "A", "link-1": "B", "link-2": "B"},
        live_nodes=frozenset("BCDE"),
        transport=SimpleNamespace(send_request=send_request),
    )
    elected = {"link-0": "C", "link-1": "D", "link-2": "E"}

    async def run_test():
        readiness = asyncio.Semaphore(0)
        transfers = OwnershipTransfers(context, readiness.release)
        context.owners = transfers.defer_transfers(elected)
        assert "".join(context.owners.values()) == "CBB"
        for expected in ("CBE", "CDE"):
            await readiness.acquire()
            assert transfers.get_planned_owners() == elected
            context.owners = transfers.defer_transfers(elected)
            assert "".join(context.owners.values()) == expected
            warm_nodes.add("D")

    asyncio.run(run_test())
