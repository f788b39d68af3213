"""The limits of one node's API. docs/reference/api.md states them."""

from collections.abc import Iterator
from contextlib import contextmanager

from fastapi import HTTPException, status

MAX_CONNECTIONS = 1024
# The listen queue. In a longer one, clients time out before their handshakes and connect again,
# and a busy node then spends its time on the handshakes of closed connections.
MAX_PENDING_CONNECTIONS = 64
MAX_STREAMS = 512
# A stream has about 50 bytes for each sensor of its links, and its batch at least a row for each.
MAX_LARGE_STREAMS = 128
LARGE_STREAM_SENSORS = 4096
MAX_QUERIES = 128
# A query with a large result holds about 5 MB until its consumer has accepted them.
MAX_LARGE_QUERIES = 32
LARGE_RESULT_ROWS = 100_000
# A page of JSON, so that a query sends while its next page is read. A query gets this amount
# divided by the number of queries that are running when it begins.
SHARED_PREFETCH_BYTES = 12 << 20
# The sum over running queries of the sensors that each selects, which their memory follows.
MAX_QUERIED_SENSORS = 250_000
# The number of sensors in one edit of the register, each of which gets a log entry.
MAX_EDITED_SENSORS = 1000
# A Parquet footer is built in the node's memory, and reaches about 15 MiB at this size.
MAX_PARQUET_ROWS = 500_000_000
# The batches of loads that are being stored, each of which holds about 20 MB.
MAX_LOAD_BATCHES = 16
MAX_HEADER_BYTES = 64 << 10
# By default, nginx refuses a response whose headers exceed 4 KiB.
MAX_SNAPSHOT_HEADER_BYTES = 3 << 10
MAX_BODY_BYTES = 4 << 20
# The number of values in a JSON body. Parsing takes about 100 bytes for each.
MAX_BODY_VALUES = 100_000
# The number of names in a query string. The framework scans the whole string for each.
MAX_PARAMETER_COUNT = 32
# The number of keys in one object of a JSON body.
MAX_FIELD_COUNT = 1000
# A consumer that accepts no data for this long is disconnected.
SEND_TIMEOUT_SECONDS = 60.0
# The time from the TLS handshake or the last response until a request's headers must be complete.
HEADER_TIMEOUT_SECONDS = 10.0
# The time from a request's headers until its body must be complete.
BODY_TIMEOUT_SECONDS = 60.0


class Quota:
    """A counter that refuses a request at once instead of queueing it. Use it on the event loop."""

    def __init__(self, limit: int, unit: str) -> None:
        self._limit = limit
        self._unit = unit
        self.used_count = 0

    @contextmanager
    def reserve_units(self, count: int = 1) -> Iterator[None]:
        """Hold `count` units, or raise status 429. A request above the limit can run alone."""
        if self.used_count and self.used_count + count > self._limit:
            raise HTTPException(
                status.HTTP_429_TOO_MANY_REQUESTS,
                f"this node is at its limit of {self._limit} {self._unit}; use another node",
                headers={"Retry-After": "1"},
            )
        self.used_count += count
        try:
            yield
        finally:
            self.used_count -= count
