"""Measures the rate and CPU cost of each interface on a new local cluster, and checks the answers.

Usage: python bench/interface_rates.py [SCENARIO...]

The SQL scenarios use one gateway. Every upsert increments a counter in its row, and the sum of the
counters must equal the number of acknowledged upserts. Every read is compared with the value that
its key implies.
"""

import argparse
import base64
import json
import os
import random
import re
import resource
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build/release"
COLUMNS = {
    "id": "bigint",
    "write_count": "bigint",
    "version": "bigint",
    "status": "text",
    "latitude": "double precision",
    "longitude": "double precision",
    "depot": "integer",
    "eta": "timestamptz",
    "seen_at": "timestamptz",
}
CONFLICT_CLAUSE = (
    "ON CONFLICT (id) DO UPDATE SET write_count = trucks.write_count + 1, "
    + ", ".join(f"{name} = excluded.{name}" for name in list(COLUMNS)[2:])
    + " WHERE trucks.version <= excluded.version"
)
DEPOT_COUNT = 500
BATCH_ROW_COUNT = 1000
BATCH_SCRIPT_COUNT = 100
BATCH_CONNECTION_COUNT = 4
FEW_CONNECTION_COUNT = 64
KEY_LIST_LENGTH = 100

type Row = list[str]


@dataclass
class Measurement:
    count: float
    seconds: float
    unit: str
    remark: str = ""


def make_row(key: int) -> Row:
    """Returns the text form of each column."""
    times = [f"2026-03-{random.randint(10, 28)} 12:{random.randint(10, 59)}:07.25+00" for _ in "ab"]
    status = random.choice(["in_transit", "delivered", "at_depot"])
    position = [f"{random.uniform(-90, 90):.6f}" for _ in "ab"]
    return [str(key), "1", "1", status, *position, str(key % DEPOT_COUNT), *times]


def make_unnest_statement(rows: list[Row]) -> str:
    arrays = (
        f"'{{{','.join(values)}}}'::{type_name}[]"
        for values, type_name in zip(zip(*rows, strict=True), COLUMNS.values(), strict=True)
    )
    return f"INSERT INTO trucks SELECT * FROM unnest({', '.join(arrays)}) {CONFLICT_CLAUSE};"


def make_values_statement(rows: list[Row]) -> str:
    tuples = (
        ",".join(value if re.fullmatch("[-.0-9]+", value) else f"'{value}'" for value in row)
        for row in rows
    )
    return f"INSERT INTO trucks VALUES ({'),('.join(tuples)}) {CONFLICT_CLAUSE};"


def make_assertion(condition: str) -> str:
    """Returns a pgbench command that aborts the run unless `condition` holds."""
    return f"\\set assertion 1 / (CASE WHEN {condition} THEN 1 ELSE 0 END)\n"


def run_program(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def read_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of a process and of its children that have exited."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def run_cluster(directory: Path, tserver_count: int, *flags: str) -> Iterator[dict[str, Any]]:
    """Yields the output of `nyala cluster status`."""
    command = (BUILD_DIRECTORY / "bin/nyala", "cluster")
    try:
        run_program(*command, "start", "--dir", directory, f"--tservers={tserver_count}", *flags)
        yield json.loads(run_program(*command, "status", "--dir", directory, "--json"))
    finally:
        run_program(*command, "stop", "--dir", directory)


class Benchmark:
    def __init__(
        self, options: argparse.Namespace, directory: Path, status: dict[str, Any]
    ) -> None:
        self.options = options
        self.directory = directory
        self.dsn: str = status["dsn"]
        self.http_password: str = status["http_password"]
        self.nodes: list[dict[str, Any]] = status["nodes"]
        self.expected_write_count = 0

    def read_cpu_times(self) -> dict[str, float]:
        """Returns the CPU seconds by role, once the last scenario's backends have exited."""
        time.sleep(1)
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return {"client": usage.ru_utime + usage.ru_stime} | {
            role: sum(read_cpu_seconds(node["pid"]) for node in self.nodes if node["role"] == role)
            for role in ("gateway", "tserver")
        }

    def check_write_count(self) -> None:
        with psycopg.connect(self.dsn) as connection:
            actual = connection.execute("SELECT count(*), sum(write_count) FROM trucks").fetchone()
        expected = (self.options.rows, self.expected_write_count)
        if actual != expected:
            raise RuntimeError(f"wrong row and write counts: {expected=} {actual=}")

    def run_pgbench(
        self, scripts: list[str], connection_count: int, unit: str, *flags: str
    ) -> Measurement:
        thread_count = min(connection_count, max(2, len(os.sched_getaffinity(0)) // 4))
        command = ["pgbench", "-n", f"-T{self.options.seconds}", *flags]
        for index, script in enumerate(scripts):
            (self.directory / f"{index}.sql").write_text(script)
            command.append(f"-f{self.directory}/{index}.sql")
        output = run_program(*command, f"-c{connection_count}", f"-j{thread_count}", self.dsn)
        count = int(re.findall(r"actually processed: (\d+)", output)[0])
        rate = float(re.findall(r"\ntps = ([\d.]+)", output)[0])
        latency = re.findall(r"latency average = ([\d.]+ ms)", output)[0]
        return Measurement(count, count / rate, unit, f"mean latency {latency}")

    def create_table(self) -> None:
        """Also writes the files that load_table reads."""
        definitions = ", ".join(f"{name} {type_name}" for name, type_name in COLUMNS.items())
        with psycopg.connect(self.dsn, autocommit=True) as connection:
            connection.execute(f"CREATE TABLE trucks ({definitions}, PRIMARY KEY (id))")
        suffixes = [",".join(make_row(key)[1:]) for key in range(DEPOT_COUNT)]
        part_size = self.options.rows // BATCH_CONNECTION_COUNT
        for index in range(BATCH_CONNECTION_COUNT):
            keys = range(index * part_size, (index + 1) * part_size)
            lines = (f"{key},{suffixes[key % DEPOT_COUNT]}\n" for key in keys)
            (self.directory / f"{index}.csv").write_text("".join(lines))

    def load_table(self) -> Measurement:
        start_time = time.monotonic()
        processes = [
            subprocess.Popen(["psql", "-Xq", self.dsn, "-c", f"\\copy trucks FROM {path} CSV"])
            for path in self.directory.glob("*.csv")
        ]
        if any([process.wait() for process in processes]):
            raise RuntimeError("COPY failed")
        self.expected_write_count = self.options.rows
        return Measurement(self.options.rows, time.monotonic() - start_time, "rows")

    def upsert_batches(self, make_statement: Callable[[list[Row]], str]) -> Measurement:
        keys = range(self.options.rows)
        scripts = [
            make_statement([make_row(key) for key in random.sample(keys, BATCH_ROW_COUNT)])
            for _ in range(BATCH_SCRIPT_COUNT)
        ]
        measurement = self.run_pgbench(scripts, BATCH_CONNECTION_COUNT, "rows")
        measurement.count *= BATCH_ROW_COUNT
        self.expected_write_count += int(measurement.count)
        return measurement

    def upsert_single_rows(self, protocol: str) -> Measurement:
        values = f":id, 1, 1, 'at_depot', 1.5, 2.5, :id % {DEPOT_COUNT}, now(), now()"
        script = (
            f"\\set id random(0, {self.options.rows - 1})\n"
            f"INSERT INTO trucks VALUES ({values}) {CONFLICT_CLAUSE};"
        )
        measurement = self.run_pgbench([script], self.options.connections, "rows", f"-M{protocol}")
        self.expected_write_count += int(measurement.count)
        return measurement

    def read_single_rows(self, connection_count: int, *flags: str) -> Measurement:
        script = (
            f"\\set key random(0, {self.options.rows - 1})\n"
            "SELECT * FROM trucks WHERE id = :key \\gset\n"
        ) + make_assertion(f":id = :key AND :depot = :key % {DEPOT_COUNT}")
        return self.run_pgbench([script], connection_count, "reads", *flags)

    def read_key_lists(self) -> Measurement:
        stride = self.options.rows // KEY_LIST_LENGTH
        keys = ", ".join(f":key + {index * stride}" for index in range(KEY_LIST_LENGTH))
        script = (
            f"\\set key random(0, {stride - 1})\n"
            f"SELECT count(trucks), min(id) FROM trucks WHERE id IN ({keys}) \\gset\n"
        ) + make_assertion(f":count = {KEY_LIST_LENGTH} AND :min = :key")
        measurement = self.run_pgbench([script], FEW_CONNECTION_COUNT, "rows", "-Mprepared")
        measurement.count *= KEY_LIST_LENGTH
        return measurement

    def run_selective_queries(self) -> Measurement:
        match_count = self.options.rows // DEPOT_COUNT
        script = (
            f"\\set depot random(0, {DEPOT_COUNT - 1})\n"
            "SELECT count(*), min(id), max(seen_at) FROM trucks WHERE depot = :depot \\gset\n"
        ) + make_assertion(f":count = {match_count} AND :min = :depot")
        return self.run_pgbench([script], 300, "queries")

    def run_client_program(self, scenario: str) -> dict[str, float]:
        arguments = (scenario, self.directory / "cluster", "trucks", str(self.options.seconds))
        return dict(json.loads(run_program(BUILD_DIRECTORY / "bench/client_rates", *arguments)))

    def write_with_client_ids(self) -> Measurement:
        result = self.run_client_program("write")
        self.expected_write_count += int(result["row_count"])
        credentials = base64.b64encode(f":{self.http_password}".encode()).decode()
        record_bytes = 0.0
        for node in (node for node in self.nodes if node["role"] == "tserver"):
            request = urllib.request.Request(
                f"http://{node['http_address']}/metrics",
                headers={"Authorization": f"Basic {credentials}"},
            )
            with urllib.request.urlopen(request) as response:
                value = re.findall(r"\n\w+retry_record_bytes (\S+)", response.read().decode())[0]
            record_bytes = max(record_bytes, float(value))
        remark = f"{record_bytes / 1e6:.1f} MB of retry records per server"
        return Measurement(result["row_count"], result["seconds"], "rows", remark)

    def stream_rows(self) -> Measurement:
        result = self.run_client_program("stream")
        if result["key_sum"] != self.options.rows * (self.options.rows - 1) // 2:
            raise RuntimeError(f"the stream has wrong keys: key_sum={result['key_sum']}")
        return Measurement(result["size_bytes"] / 1e6, result["seconds"], "MB")


SCENARIOS: dict[str, Callable[[Benchmark], Measurement]] = {
    "unnest": lambda benchmark: benchmark.upsert_batches(make_unnest_statement),
    "values": lambda benchmark: benchmark.upsert_batches(make_values_statement),
    "upsert": lambda benchmark: benchmark.upsert_single_rows("prepared"),
    "upsert_text": lambda benchmark: benchmark.upsert_single_rows("simple"),
    "select_1": lambda benchmark: benchmark.run_pgbench(
        ["SELECT 1"], benchmark.options.connections, "queries", "-Mprepared"
    ),
    "point": lambda benchmark: benchmark.read_single_rows(
        benchmark.options.connections, "-Mprepared"
    ),
    "point_text": lambda benchmark: benchmark.read_single_rows(benchmark.options.connections),
    "point_few": lambda benchmark: benchmark.read_single_rows(FEW_CONNECTION_COUNT, "-Mprepared"),
    "point_alone": lambda benchmark: benchmark.read_single_rows(1, "-Mprepared"),
    "key_lists": Benchmark.read_key_lists,
    "connect": lambda benchmark: benchmark.read_single_rows(1, "--connect"),
    "selective": Benchmark.run_selective_queries,
    "stream": Benchmark.stream_rows,
    "client_ids": Benchmark.write_with_client_ids,
}


def report_scenario(
    benchmark: Benchmark, name: str, run_scenario: Callable[[Benchmark], Measurement]
) -> None:
    initial_times = benchmark.read_cpu_times()
    measurement = run_scenario(benchmark)
    costs = "".join(
        f"{(seconds - initial_times[role]) / measurement.count * 1e6:9.1f}"
        for role, seconds in benchmark.read_cpu_times().items()
    )
    benchmark.check_write_count()
    rate = f"{measurement.count / measurement.seconds:9.0f} {measurement.unit}/s"
    print(f"{name:12}{rate:20}{costs}  {measurement.remark}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tservers", type=int, default=6)
    parser.add_argument("--rows", type=int, default=4_000_000, help="a multiple of 500")
    parser.add_argument("--connections", type=int, default=256, help="for one-row statements")
    parser.add_argument("--seconds", type=int, default=4, help="per scenario")
    parser.add_argument("scenarios", nargs="*", choices=list(SCENARIOS), help="COPY always runs")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory, "cluster"), options.tservers) as status,
    ):
        benchmark = Benchmark(options, Path(directory), status)
        benchmark.create_table()
        print(f"{'CPU microseconds per unit:':>32}   client  gateway tservers")
        report_scenario(benchmark, "copy", Benchmark.load_table)
        for name in options.scenarios or SCENARIOS:
            report_scenario(benchmark, name, SCENARIOS[name])


if __name__ == "__main__":
    main()
