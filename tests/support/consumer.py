"""A consumer that stays connected to a cluster's stream while a test injects faults."""

from multiprocessing.pool import ThreadPool

import pyarrow as pa

from rokstad.formats.scenario import Scenario
from rokstad.simulation.live.verification import verify_readings
from tests.support.cluster import ProcessCluster


class BackgroundConsumer:
    """Follows the stream of all sensors until it has every reading of `scenario`."""

    def __init__(self, cluster: ProcessCluster, scenario: Scenario, *nodes: str) -> None:
        self.reading_count = 0
        self.total_count = scenario.row_count * len(scenario.sensors)
        self._cluster, self._scenario = cluster, scenario
        self._client = cluster.create_client(*nodes, retry_seconds=120)
        self._pool = ThreadPool(1)
        self._result = self._pool.apply_async(self._read_stream)
        self._pool.close()

    def wait_for_progress(self) -> None:
        """Wait for ten more seconds of readings, and check that the run has not ended."""
        expected_count = self.reading_count + 10 * len(self._scenario.sensors)
        self._cluster.wait_until(
            lambda: self.reading_count > expected_count or self._result.ready()
        )
        assert not self._result.ready(), f"the stream ended with {len(self._result.get())} readings"

    def verify_readings(self) -> None:
        """Wait for the end; fail on any gap, repeat, reordering or wrong value."""
        self._cluster.wait_until(self._result.ready, 300)
        verify_readings(self._scenario, self._result.get())

    def _read_stream(self) -> pa.Table:
        tables = []
        with self._client:
            stream = self._client.stream_readings()
            while self.reading_count < self.total_count:
                tables.append(next(stream).readings)
                self.reading_count += len(tables[-1])
        return pa.concat_tables(tables)
