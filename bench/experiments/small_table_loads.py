"""Times a COPY and an aggregate on tables that start with the default count and that start small.

Run it with tests/support on PYTHONPATH. journal/design/small-tables.md has the results.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

import psycopg
from cluster_control import Cluster

ROUND_COUNT = 3
OVERSPLIT_TABLE_COUNT = 16


def measure_table(connection: psycopg.Connection, name: str, rows: bytes, row_count: int) -> None:
    start_time = time.monotonic()
    with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
        copy.write(rows)
    load_seconds = time.monotonic() - start_time
    query_seconds = []
    for offset in range(9):
        start_time = time.monotonic()
        result = connection.execute(f"SELECT sum(id + {offset}) FROM {name}").fetchone()
        query_seconds.append(time.monotonic() - start_time)
        assert result == (sum(range(offset, row_count + offset)),)
    query_ms = 1000 * statistics.median(query_seconds)
    print(f"{name}: load_seconds={load_seconds:.2f} query_ms={query_ms:.1f}", flush=True)


def main() -> None:
    row_count = int(sys.argv[1])
    rows = "".join(f"{key}\t{key * 2654435761:040}\n" for key in range(row_count)).encode()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        try:
            cluster.start_cluster(tservers=6, memory_limit="1GiB")
            with cluster.open_connection() as connection:
                names = [f"default_{index}" for index in range(OVERSPLIT_TABLE_COUNT)]
                for name in names + [f"small_{index}" for index in range(ROUND_COUNT)]:
                    connection.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY, label text)")
                for index in range(ROUND_COUNT):
                    for prefix in ("default", "small"):
                        measure_table(connection, f"{prefix}_{index}", rows, row_count)
        finally:
            cluster.destroy_cluster()


if __name__ == "__main__":
    main()
