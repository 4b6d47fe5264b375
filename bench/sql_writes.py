"""Measures the write rate and CPU cost of each SQL interface through one gateway.

Usage: python bench/sql_writes.py --dir CLUSTER_DIRECTORY [SCENARIO...]
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

NYALA = Path(__file__).resolve().parent.parent / "build/release/bin/nyala"
COLUMNS = {
    "id": "bigint",
    "sequence": "bigint",
    "status": "text",
    "latitude": "double precision",
    "longitude": "double precision",
    "speed": "integer",
    "depot": "integer",
    "eta": "timestamptz",
    "seen_at": "timestamptz",
}
ASSIGNMENTS = ", ".join(f"{name} = excluded.{name}" for name in list(COLUMNS)[1:])
CONFLICT = (
    f"ON CONFLICT (id) DO UPDATE SET {ASSIGNMENTS} WHERE writes.sequence <= excluded.sequence"
)
KEY_COUNT = 1_000_000
BATCH_ROWS = 1000
SCRIPT_COUNT = 100

type Row = list[str]


def make_row(key: int) -> Row:
    """Returns the text form of each column."""
    times = [f"2026-03-{random.randint(10, 28)} 12:{random.randint(10, 59)}:07.25+00" for _ in "ab"]
    status = random.choice(["in_transit", "delivered", "at_depot"])
    position = [f"{random.uniform(-90, 90):.6f}" for _ in "ab"]
    return [str(key), "1", status, *position, str(key % 120), str(key % 500), *times]


def make_unnest_statement(rows: list[Row]) -> str:
    arrays = (
        f"'{{{','.join(values)}}}'::{type_name}[]"
        for values, type_name in zip(zip(*rows, strict=True), COLUMNS.values(), strict=True)
    )
    return f"INSERT INTO writes SELECT * FROM unnest({', '.join(arrays)}) {CONFLICT};"


def make_values_statement(rows: list[Row]) -> str:
    tuples = (
        "("
        + ",".join(value if re.fullmatch("[-.0-9]+", value) else f"'{value}'" for value in row)
        + ")"
        for row in rows
    )
    return f"INSERT INTO writes VALUES {','.join(tuples)} {CONFLICT};"


class Benchmark:
    """Each run method returns the row count and the elapsed seconds."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        command = [NYALA, "cluster", "status", "--json", "--dir", options.dir]
        status = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        self.dsn: str = status["dsn"]
        self.gateway_pid = next(
            node["pid"] for node in status["nodes"] if node["role"] == "gateway"
        )
        self.options = options
        self.directory = directory

    def reset_table(self) -> None:
        definitions = ", ".join(f"{name} {type_name}" for name, type_name in COLUMNS.items())
        with psycopg.connect(self.dsn, autocommit=True) as connection:
            connection.execute("DROP TABLE IF EXISTS writes")
            connection.execute(f"CREATE TABLE writes ({definitions}, PRIMARY KEY (id))")
            connection.execute("INSERT INTO writes VALUES (-1)")

    def read_backend_cpu_seconds(self) -> float:
        """Returns the CPU time of the backends that have exited."""
        time.sleep(0.5)
        fields = Path(f"/proc/{self.gateway_pid}/stat").read_text().split()
        return (int(fields[15]) + int(fields[16])) / os.sysconf("SC_CLK_TCK")

    def run_pgbench(
        self, scripts: list[str], protocol: str, client_count: int
    ) -> tuple[int, float]:
        command = [
            "pgbench",
            "-n",
            f"-T{self.options.seconds}",
            f"-M{protocol}",
            f"-c{client_count}",
            "-j4",
        ]
        for index, script in enumerate(scripts):
            (self.directory / f"{index}.sql").write_text(script)
            command.append(f"-f{self.directory}/{index}.sql")
        output = subprocess.run(
            [*command, self.dsn], check=True, capture_output=True, text=True
        ).stdout
        count = int(re.findall(r"actually processed: (\d+)", output)[0])
        return count, count / float(re.findall(r"tps = ([\d.]+) \(without", output)[0])

    def run_batches(self, make_statement: Callable[[list[Row]], str]) -> tuple[int, float]:
        scripts = [
            make_statement([make_row(key) for key in random.sample(range(KEY_COUNT), BATCH_ROWS)])
            for _ in range(SCRIPT_COUNT)
        ]
        count, seconds = self.run_pgbench(scripts, "simple", self.options.connections)
        return count * BATCH_ROWS, seconds

    def run_single_rows(self) -> tuple[int, float]:
        values = ":id, 1, 'at_depot', 1.5, 2.5, :id % 120, 7, now(), now()"
        script = (
            f"\\set id random(1, {KEY_COUNT})\nINSERT INTO writes VALUES ({values}) {CONFLICT};"
        )
        return self.run_pgbench([script], "prepared", self.options.connections * 64)

    def run_copy(self) -> tuple[int, float]:
        suffixes = [",".join(make_row(key)[1:]) for key in range(BATCH_ROWS)]
        paths = [self.directory / f"{index}.csv" for index in range(self.options.connections)]
        for index, path in enumerate(paths):
            keys = range(index * KEY_COUNT, (index + 1) * KEY_COUNT)
            path.write_text("".join(f"{key},{suffixes[key % BATCH_ROWS]}\n" for key in keys))
        start_time = time.monotonic()
        processes = [
            subprocess.Popen(["psql", "-Xq", self.dsn, "-c", f"\\copy writes FROM {path} CSV"])
            for path in paths
        ]
        if any([process.wait() for process in processes]):
            raise RuntimeError("COPY failed")
        return len(paths) * KEY_COUNT, time.monotonic() - start_time


SCENARIOS: dict[str, Callable[[Benchmark], tuple[int, float]]] = {
    "unnest": lambda benchmark: benchmark.run_batches(make_unnest_statement),
    "values": lambda benchmark: benchmark.run_batches(make_values_statement),
    "copy": Benchmark.run_copy,
    "single": Benchmark.run_single_rows,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", required=True, help="directory of a running local cluster")
    parser.add_argument("--connections", type=int, default=4, help="single uses 64 times as many")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("scenarios", nargs="*", choices=list(SCENARIOS))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options, Path(directory))
        for name in options.scenarios or SCENARIOS:
            benchmark.reset_table()
            initial_cpu_seconds = benchmark.read_backend_cpu_seconds()
            row_count, seconds = SCENARIOS[name](benchmark)
            cpu_seconds = benchmark.read_backend_cpu_seconds() - initial_cpu_seconds
            print(
                f"{name:8}{row_count / seconds:10.0f} rows/s"
                f"{cpu_seconds / row_count * 1e6:8.2f} us of gateway CPU per row"
            )


if __name__ == "__main__":
    main()
