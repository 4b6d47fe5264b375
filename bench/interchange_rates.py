"""Measures import, export, backup and restore, and compares the Python package with the C++ client.

Usage: python bench/interchange_rates.py --rows N --columns N [SCENARIO...]
It starts a cluster of its own, and checks the rows of the table after every load.
"""

import argparse
import importlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

TABLE = "measured"
SMALL_CALL_ROW_COUNT = 1000
# The columns cycle through these. {hash} differs in every cell.
COLUMN_EXPRESSIONS = [
    "({hash} % 1000000)::bigint",
    "({hash} % 10000000) / 100",
    "'label ' || {hash} % 1000",
    "({hash} % 100)::bigint",
    "make_timestamp(1700000000000000 + ({hash} % 10000000000000)::bigint)",
]


def measure_seconds(task: Callable[[], object]) -> float:
    start_time = time.monotonic()
    task()
    return time.monotonic() - start_time


def compute_checksum(rows: pa.Table | pa.RecordBatchReader) -> object:
    return duckdb.from_arrow(rows).aggregate("count(*), sum(hash(*COLUMNS(*)))").fetchall()


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.build_directory: Path = options.build
        self.directory = directory
        self.cluster_directory = directory / "cluster"
        self.row_count: int = options.rows
        columns = [
            COLUMN_EXPRESSIONS[index % len(COLUMN_EXPRESSIONS)].format(hash=f"hash(n, {index})")
            + f" AS c{index}"
            for index in range(options.columns - 1)
        ]
        self.rows = duckdb.sql(
            f"SELECT (hash(n) >> 1)::bigint AS id, {', '.join(columns)} "
            f"FROM range({self.row_count}) AS numbers (n)"
        ).fetch_arrow_table()
        self.expected_checksum = compute_checksum(self.rows)
        self.parquet_path = directory / "rows.parquet"
        pq.write_table(self.rows, self.parquet_path)
        sys.path.insert(0, str(self.build_directory / "python"))
        self.run_nyala("cluster", "start", "--gateways=0", f"--tservers={options.tservers}")
        self.client = importlib.import_module("nyala").connect(self.cluster_directory)

    def run_nyala(self, *arguments: str | Path) -> float:
        program = self.build_directory / "bin" / "nyala"
        command = [program, *arguments, "--dir", self.cluster_directory]
        return measure_seconds(
            lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        )

    def run_cpp_client(self, *arguments: str | Path) -> float:
        program = self.build_directory / "bench" / "python_baseline"
        return float(subprocess.check_output([program, self.cluster_directory, TABLE, *arguments]))

    def measure_load(
        self, name: str, load_rows: Callable[[], float], creates: bool = False
    ) -> None:
        """Loads an empty table. With `creates`, `load_rows` creates it."""
        if TABLE in self.client.list_tables():
            self.client.drop_table(TABLE)
        if not creates:
            self.client.create_table(TABLE, self.rows.schema, "id")
        self.print_rate(name, load_rows())
        if compute_checksum(self.client.open_table(TABLE).scan()) != self.expected_checksum:
            raise RuntimeError(f"{name} stored other rows than those of its input")

    def print_rate(self, name: str, seconds: float) -> None:
        print(f"{name:20}{seconds:7.3f} s{self.row_count / seconds:10.0f} rows/s", flush=True)

    def measure_parquet_import(self) -> None:
        self.measure_load(
            "import parquet", lambda: self.run_nyala("import", TABLE, self.parquet_path)
        )

    def measure_text_import(self, extension: str) -> None:
        path = self.directory / f"rows.{extension}"
        duckdb.from_arrow(self.rows).query("input", f"COPY input TO '{path}'")
        self.measure_load(f"import {extension}", lambda: self.run_nyala("import", TABLE, path))
        self.measure_load(
            f"create {extension}",
            lambda: self.run_nyala("import", "--create", "--key=id", TABLE, path),
            creates=True,
        )
        path.unlink()

    def measure_export(self) -> None:
        self.measure_parquet_import()
        for extension in ("parquet", "csv"):
            path = self.directory / f"exported.{extension}"
            self.print_rate(f"export {extension}", self.run_nyala("export", TABLE, path))
            path.unlink()
        with tempfile.TemporaryDirectory(dir=self.directory) as path_text:
            self.print_rate("backup", self.run_nyala("backup", path_text))
            self.measure_load("restore", lambda: self.run_nyala("restore", path_text), creates=True)

    def write_from_python(self, call_row_count: int) -> float:
        table = self.client.open_table(TABLE)
        offsets = range(0, self.row_count, call_row_count)
        slices = [self.rows.slice(offset, call_row_count) for offset in offsets]
        return measure_seconds(lambda: [table.upsert(rows) for rows in slices])

    def compare_writes(self, name: str, call_row_count: int) -> None:
        self.measure_load(
            f"{name} c++", lambda: self.run_cpp_client(self.parquet_path, str(call_row_count))
        )
        self.measure_load(f"{name} python", lambda: self.write_from_python(call_row_count))

    def compare_clients(self) -> None:
        self.compare_writes("small calls", SMALL_CALL_ROW_COUNT)
        self.compare_writes("one call", self.row_count)
        table = self.client.open_table(TABLE)
        self.print_rate("scan c++", self.run_cpp_client())
        self.print_rate(
            "scan python", measure_seconds(lambda: sum(rows.num_rows for rows in table.scan()))
        )


SCENARIOS: dict[str, Callable[[Benchmark], None]] = {
    "parquet": Benchmark.measure_parquet_import,
    "csv": lambda benchmark: benchmark.measure_text_import("csv"),
    "json": lambda benchmark: benchmark.measure_text_import("json"),
    "export": Benchmark.measure_export,
    "python": Benchmark.compare_clients,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--columns", type=int, default=40)
    parser.add_argument("--tservers", type=int, default=3)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("scenarios", nargs="*", choices=list(SCENARIOS))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options, Path(directory))
        try:
            for name in options.scenarios or SCENARIOS:
                SCENARIOS[name](benchmark)
        finally:
            benchmark.run_nyala("cluster", "stop")


if __name__ == "__main__":
    main()
