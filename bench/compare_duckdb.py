"""Times queries in a local Nyala cluster and in DuckDB on the same rows, and compares the answers.

    nyala cluster start --dir D --tservers 6
    python bench/compare_duckdb.py --dir D

The datasets `events` and `orders` are generated, and loaded into the cluster unless they are there.
`shipments` copies the tables of a running or kept `nyala bench` to DuckDB.
"""

import argparse
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import psycopg
import pyarrow
from comparison_datasets import DATASETS, MACROS, Dataset, Table

NYALA = Path(__file__).resolve().parent.parent / "build/release/bin/nyala"


@dataclass(frozen=True)
class Systems:
    nyala: psycopg.Connection[Any]
    nyala_pids: list[int]
    duckdb: duckdb.DuckDBPyConnection


@dataclass(frozen=True)
class Timing:
    wall_ms: float
    cpu_ms: float


def connect_systems(cluster_directory: Path) -> Systems:
    command = [str(NYALA), "cluster", "status", "--dir", str(cluster_directory), "--json"]
    status = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    nyala = psycopg.connect(status["dsn"], autocommit=True)
    pids = [node["pid"] for node in status["nodes"]] + [nyala.info.backend_pid]
    systems = Systems(nyala, pids, duckdb.connect(config={"autoinstall_known_extensions": False}))
    systems.nyala.execute("SET TimeZone = 'UTC'")
    systems.duckdb.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false;" + MACROS)
    return systems


def generate_table(systems: Systems, table: Table, row_count: int, csv_path: Path) -> None:
    systems.duckdb.execute(
        f"INSERT INTO {table.name} SELECT {table.select_list} "
        f"FROM (SELECT range AS i, {row_count} AS n FROM range({row_count}))"
    )
    if systems.nyala.execute("SELECT to_regclass(%s)", [table.name]).fetchall() != [(None,)]:
        return
    systems.duckdb.execute(f"COPY {table.name} TO '{csv_path}' (HEADER false)")
    systems.nyala.execute(
        f"CREATE TABLE {table.name} ({table.columns}, PRIMARY KEY ({table.primary_key}))"
        + (" WITH (tablets = 48)" if table.row_count is None else " WITH (tablets = 1)")
    )
    with csv_path.open("rb") as csv_file:
        while lines := csv_file.readlines(32 << 20):
            with systems.nyala.cursor().copy(f"COPY {table.name} FROM STDIN (FORMAT csv)") as copy:
                copy.write(b"".join(lines))


def copy_table(systems: Systems, table: Table, csv_path: Path) -> None:
    names = ", ".join(systems.duckdb.table(table.name).columns)
    statement = f"COPY (SELECT {names} FROM {table.name}) TO STDOUT (FORMAT csv)"
    with csv_path.open("wb") as csv_file, systems.nyala.cursor().copy(statement) as copy:
        csv_file.writelines(copy)
    systems.duckdb.execute(f"COPY {table.name} FROM '{csv_path}' (HEADER false)")


def is_same_value(left: object, right: object) -> bool:
    """DuckDB averages in floating point, and rounds an average of intervals differently."""
    if isinstance(left, timedelta) and isinstance(right, pyarrow.MonthDayNano):
        duration = timedelta(days=30 * right.months + right.days, seconds=right.nanoseconds / 1e9)
        return abs(left - duration) <= timedelta(milliseconds=1)
    if isinstance(left, float | Decimal) and isinstance(right, float):
        return math.isclose(left, right, rel_tol=1e-9)
    return left == right


def is_same_answer(systems: Systems, query: str) -> bool:
    positions = range(1, len(systems.duckdb.sql(query).columns) + 1)
    order = ", ".join(f"{position} NULLS LAST" for position in positions)
    ordered_query = f"SELECT * FROM ({query}) AS answer ORDER BY {order}"
    actual_rows = systems.nyala.execute(ordered_query).fetchall()
    expected_columns = systems.duckdb.execute(ordered_query).fetch_arrow_table().columns
    expected_rows = list(zip(*(column.to_pylist() for column in expected_columns), strict=True))
    return len(actual_rows) == len(expected_rows) and all(
        all(map(is_same_value, actual_row, expected_row))
        for actual_row, expected_row in zip(actual_rows, expected_rows, strict=True)
    )


def read_cpu_seconds(pid: int) -> float:
    # Linux's encoding of the CPU clock of another process, as in clock_getcpuclockid.
    return time.clock_gettime((~pid << 3) | 2)


def measure_call(call: Callable[[], object], pids: Sequence[int]) -> Timing:
    cpu_start = sum(map(read_cpu_seconds, pids))
    wall_start = time.perf_counter()
    call()
    wall_seconds = time.perf_counter() - wall_start
    return Timing(1e3 * wall_seconds, 1e3 * (sum(map(read_cpu_seconds, pids)) - cpu_start))


def measure_query(systems: Systems, query: str, repeat_count: int) -> list[Timing]:
    """Returns the medians of Nyala and DuckDB, which run alternately."""
    own_pid = 0
    samples = [
        (
            measure_call(lambda: systems.nyala.execute(query, prepare=True), systems.nyala_pids),
            measure_call(lambda: systems.duckdb.execute(query).fetch_arrow_table(), [own_pid]),
        )
        for _ in range(repeat_count)
    ]
    return [
        Timing(
            statistics.median(timing.wall_ms for timing in timings),
            statistics.median(timing.cpu_ms for timing in timings),
        )
        for timings in zip(*samples, strict=True)
    ]


def compare_dataset(systems: Systems, dataset: Dataset, arguments: argparse.Namespace) -> bool:
    """Prints one table row per query. Returns True if all answers agree."""
    with tempfile.TemporaryDirectory() as directory:
        csv_path = Path(directory) / "rows.csv"
        for table in dataset.tables:
            systems.duckdb.execute(f"CREATE TABLE {table.name} ({table.columns})")
            if table.select_list:
                generate_table(systems, table, table.row_count or arguments.rows, csv_path)
        # One snapshot covers the copy and the answers, although writers may be running.
        with systems.nyala.transaction():
            systems.nyala.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            for table in dataset.tables:
                if not table.select_list:
                    copy_table(systems, table, csv_path)
            parameters = {
                name: systems.duckdb.execute(query).fetchall()[0][0]
                for name, query in dataset.parameters.items()
            }
            queries = {
                name: query.format(**parameters)
                for name, query in dataset.queries.items()
                if re.search(arguments.filter, name)
            }
            agreements = {name: is_same_answer(systems, query) for name, query in queries.items()}
    for name, query in queries.items():
        nyala, duck = measure_query(systems, query, arguments.repeats)
        print(
            f"| `{name}` | {nyala.wall_ms:.1f} | {duck.wall_ms:.1f} "
            f"| {nyala.wall_ms / duck.wall_ms:.2f} | {nyala.cpu_ms:.0f} | {duck.cpu_ms:.0f} "
            f"| {nyala.cpu_ms / duck.cpu_ms:.2f} | {'same' if agreements[name] else 'DIFFERENT'} |",
            flush=True,
        )
    return all(agreements.values())


def run_comparison() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's directory")
    parser.add_argument("--datasets", nargs="+", choices=DATASETS, default=["events", "orders"])
    parser.add_argument("--rows", type=int, default=20_000_000, help="of each generated dataset")
    parser.add_argument("--repeats", type=int, default=11, help="runs of each query")
    parser.add_argument("--filter", default="", help="a regular expression of query names")
    arguments = parser.parse_args()
    systems = connect_systems(arguments.dir)
    print(
        "| Query | Nyala ms | DuckDB ms | Ratio | Nyala CPU ms | DuckDB CPU ms | Ratio | Answer |"
    )
    print("|---" * 8 + "|")
    agreements = [
        compare_dataset(systems, DATASETS[name], arguments) for name in arguments.datasets
    ]
    return 0 if all(agreements) else 1


if __name__ == "__main__":
    sys.exit(run_comparison())
