"""A link that collects while its history is still on its way from a backup."""

from functools import partial

from rokstad.protocol.records import SeriesStart, StateRecord
from rokstad.storage.coverage import MIN_SECOND
from rokstad.storage.pending_history import PENDING_HISTORY_KEY, encode_pending_history
from tests.support.simulated_cluster.cluster import LINK, START_SECOND
from tests.support.simulated_cluster.fixtures import build_block, count_stored_readings, run_cluster
from tests.support.simulated_cluster.history import Sync

ARCHIVED_COUNT = 400


def test_pending_history_is_neither_declared_lost_nor_taken_for_complete():
    addresses, first_second = range(6), START_SECOND - ARCHIVED_COUNT

    def restore_rows(first_row, end_row):
        node = cluster.nodes[cluster.coordinator.owners[LINK]]
        node.write_records(
            LINK, [build_block(cluster, each, first_row, end_row) for each in addresses]
        )
        node.apply_input(node.get_owner(LINK).compare_replicas)

    with run_cluster(archived_count=ARCHIVED_COUNT, has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.kill_nodes("ABCDE")
        pending = encode_pending_history(
            {each: [(first_second, START_SECOND)] for each in addresses}
        )
        history = [build_block(cluster, each, -ARCHIVED_COUNT, 0) for each in addresses]
        for node in cluster.nodes.values():
            # The node had the history before it lost its disk.
            cluster.history.events.append(Sync(LINK, node.name, history))
            starts = [SeriesStart(address, first_second) for address in addresses]
            node.write_records(LINK, [*starts, StateRecord(PENDING_HISTORY_KEY, (0, 0), pending)])
        cluster.record_first_streams()
        cluster.heal_faults()
        cluster.clients.is_enabled = False
        cluster.run_for(80)
        owned = cluster.get_owned_link()
        assert count_stored_readings(cluster, "B") > 50 * len(addresses)
        assert not (owned.summary.lost or owned.has_read_quorum)
        assert owned.is_complete_from(START_SECOND) and not owned.is_complete_from(START_SECOND - 1)

        restore_rows(-100, 0)
        cluster.wait_until(lambda: owned.restored_from == START_SECOND - 100)
        cluster.kill_nodes("A")
        cluster.run_for(20)
        owned = cluster.get_owned_link()
        assert owned.restored_from == START_SECOND - 100 and not owned.summary.lost

        restore_rows(-ARCHIVED_COUNT, -100)
        cluster.wait_until(lambda: owned.restored_from == MIN_SECOND)
        node = cluster.nodes[cluster.coordinator.owners[LINK]]
        end_restore = partial(
            node.get_owner(LINK).write_state, PENDING_HISTORY_KEY, b"", lambda: None
        )
        node.apply_input(end_restore)
        cluster.wait_until(lambda: owned.has_read_quorum)
        assert owned.restored_from is None
