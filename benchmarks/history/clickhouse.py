"""Time a dam's year of daily aggregates in ClickHouse, from a node's daily tier.

It needs only chdb and pyarrow, and runs in this process: there is no network, TLS or compression.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import pyarrow as pa
from chdb.session import Session

_YEAR = "t >= toDateTime('2026-01-01', 'UTC') AND t < toDateTime('2027-01-01', 'UTC')"
_QUERY = f"""
    SELECT link, stream_id, toStartOfDay(t) day, min(low) * 0.0999,
           sum(total) / sum(count) * 0.0999, max(high) * 0.0999, sum(count)
    FROM history.daily WHERE {_YEAR} GROUP BY link, stream_id, day"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="one that `history.queries` has created")
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Session(directory) as session:
        session.query(f"SET max_threads = {options.threads}")
        session.query("CREATE DATABASE history")
        session.query(
            """CREATE TABLE history.daily (link UInt8, stream_id UInt16, t DateTime('UTC'),
                   count UInt32, low Int32, total Int64, high Int32)
               ENGINE MergeTree ORDER BY (link, stream_id, t)"""
        )
        for index, path in enumerate(options.cluster.glob("node-00/data/store/tiers/link-*")):
            session.query(
                f"""INSERT INTO history.daily
                    SELECT {index}, stream_id, timestamp, valid_count, min_symbol, sum, max_symbol
                    FROM file('{path.resolve()}/*.86400s.parquet') WHERE valid_count > 0"""
            )
        session.query("OPTIMIZE TABLE history.daily FINAL")
        samples = []
        for _ in range(5):
            start_time = time.perf_counter()
            table = pa.ipc.open_stream(session.query(_QUERY, "ArrowStream").bytes()).read_all()
            samples.append(1000 * (time.perf_counter() - start_time))
        assert set(table.columns[-1].unique().to_pylist()) == {86_400}
    print(
        f"ClickHouse, {table.num_rows:,} rows: median {statistics.median(samples):.0f} ms, "
        f"worst {max(samples):.0f}"
    )


if __name__ == "__main__":
    main()
