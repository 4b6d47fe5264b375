"""Measures the copy and the stream of `nyala ingest postgres`, and the source's own limits.

Usage: PYTHONPATH=tests/support python bench/postgres_ingest.py --rows N --columns N
It starts a cluster and a source of its own, and compares their rows after every phase.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import psycopg
from cluster_control import Cluster
from ingest_process import IngestProcess
from postgres_server import run_postgres_server

# The columns cycle through these.
COLUMN_EXPRESSIONS = [
    "random(0, 1000000)::bigint",
    "random(0.00, 99999.99)::numeric(12, 2)",
    "'label ' || random(0, 999)",
    "random(0, 99)",
    "now() - random() * interval '100 days'",
]
TRANSACTION_ROW_COUNT = 100
CHECKSUM_QUERY = "SELECT count(*), sum(hash_record(measured)) FROM measured"
POSITION_QUERY = "SELECT source_offset FROM nyala_ingest_positions WHERE source_partition = 'lsn'"


def fetch_row(connection: psycopg.Connection[Any], query: str) -> Any:
    return connection.execute(query).fetchone()


class Benchmark:
    def __init__(self, options: argparse.Namespace, cluster: Cluster, source_dsn: str) -> None:
        self.row_count: int = options.rows
        self.cluster = cluster
        self.source_dsn = source_dsn
        self.source = psycopg.connect(source_dsn, autocommit=True)
        self.target = cluster.open_connection()
        columns = ", ".join(
            f"{COLUMN_EXPRESSIONS[index % len(COLUMN_EXPRESSIONS)]} AS c{index}"
            for index in range(options.columns - 1)
        )
        self.source.execute(f"""
            CREATE TABLE measured AS SELECT id, {columns}
                FROM generate_series(1::bigint, {self.row_count}) id;
            ALTER TABLE measured ADD PRIMARY KEY (id);
            CREATE PUBLICATION measured FOR TABLE measured""")
        self.source.execute("VACUUM ANALYZE measured")

    def start_ingest(self) -> IngestProcess:
        return IngestProcess(
            self.cluster, "postgres", "--source", self.source_dsn, "--publication=measured"
        )

    def measure_source(self, name: str, *command: str) -> None:
        start_time = time.monotonic()
        subprocess.run([*command, "-d", self.source_dsn], check=True, stdout=subprocess.DEVNULL)
        print(f"{name:20}{self.row_count / (time.monotonic() - start_time):10.0f} rows/s")

    def measure_ingest(self, name: str) -> None:
        """The time includes the start of the process."""
        (position,) = fetch_row(self.source, "SELECT pg_current_wal_flush_lsn() - '0/0'")
        start_time = time.monotonic()
        process = self.start_ingest()
        try:
            process.wait_for_output("following")
            process.wait_until(lambda: process.get_last_report().get("events") == self.row_count)
            seconds = time.monotonic() - start_time
            process.wait_until(lambda: fetch_row(self.target, POSITION_QUERY)[0] >= position)
        finally:
            earlier_cpu_seconds = sum(os.times()[2:4])
            process.kill_process()
        cpu_seconds = sum(os.times()[2:4]) - earlier_cpu_seconds
        print(
            f"{name:20}{self.row_count / seconds:10.0f} rows/s"
            f"{1e6 * cpu_seconds / self.row_count:7.2f} us of ingest CPU per row"
        )
        self.compare_rows()

    def compare_rows(self) -> None:
        if fetch_row(self.target, CHECKSUM_QUERY) != fetch_row(self.source, CHECKSUM_QUERY):
            raise RuntimeError("the target has other rows than the source")

    def measure_copy(self) -> None:
        self.measure_source("psql COPY", "psql", "-Xc", "COPY measured TO STDOUT")
        self.measure_ingest("copy")

    def measure_backlog(self) -> None:
        self.source.execute("SELECT pg_create_logical_replication_slot('baseline', 'pgoutput')")
        for first_id in range(1, self.row_count + 1, TRANSACTION_ROW_COUNT):
            self.source.execute(
                "UPDATE measured SET c0 = c0 + 1 WHERE id >= %s AND id < %s",
                [first_id, first_id + TRANSACTION_ROW_COUNT],
            )
        (position,) = fetch_row(self.source, "SELECT pg_current_wal_flush_lsn()")
        arguments = "--start -S baseline -f - -o proto_version=1 -o publication_names=measured"
        self.measure_source("pg_recvlogical", "pg_recvlogical", *arguments.split(), "-E", position)
        self.measure_ingest("stream")

    def measure_delay(self) -> None:
        """From the start of a one-row update on the source until a query shows it."""
        process = self.start_ingest()
        delays = []
        try:
            process.wait_for_output("following")
            for value in range(-501, 0):
                start_time = time.monotonic()
                self.source.execute(f"UPDATE measured SET c0 = {value} WHERE id = 1")
                while fetch_row(self.target, "SELECT c0 FROM measured WHERE id = 1") != (value,):
                    process.assert_running()
                delays.append(1000 * (time.monotonic() - start_time))
        finally:
            process.kill_process()
        # The first update waits for the source to decode from the slot's restart position.
        percentiles = statistics.quantiles(delays[1:], n=100)
        print(f"{'delay':20}p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")
        self.compare_rows()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--columns", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        try:
            cluster.start_cluster(memory_limit="4GiB")
            with run_postgres_server(
                cluster, wal_level="logical", log_min_messages="fatal"
            ) as server:
                benchmark = Benchmark(options, cluster, f"{server.dsn} dbname=postgres")
                benchmark.measure_copy()
                benchmark.measure_backlog()
                benchmark.measure_delay()
        finally:
            cluster.destroy_cluster()


if __name__ == "__main__":
    main()
