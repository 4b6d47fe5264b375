"""Measures DuckDB and Acero on the work of one tablet, on one thread.

The inputs are Arrow arrays in memory, so the figures exclude the conversion from stored blocks that
a server would add. journal/exchange.md compares them with src/exec.
"""

import time
from collections.abc import Callable

import duckdb
import numpy
import pyarrow
import pyarrow.compute

PARENT_COUNT = 1_000_000
DIMENSION_COUNT = 350_000
# A tablet holds every sixth key.
KEY_STRIDE = 6
REPEAT_COUNT = 5

random = numpy.random.default_rng(1)


def draw_labels(row_count: int) -> pyarrow.DictionaryArray:
    codes = random.integers(0, 4, row_count, dtype=numpy.int8)
    return pyarrow.DictionaryArray.from_arrays(codes, ["economy", "standard", "express", "bulk"])


parent_ids = numpy.arange(PARENT_COUNT) * KEY_STRIDE
parents = pyarrow.table(
    {
        "id": parent_ids,
        "level": draw_labels(PARENT_COUNT),
        "customer": random.integers(0, DIMENSION_COUNT, PARENT_COUNT),
        "origin": random.integers(0, 200, PARENT_COUNT),
        "truck": random.integers(0, 1_600_000, PARENT_COUNT),
        "charge": random.integers(0, 150_000, PARENT_COUNT),
    }
)
children = pyarrow.table(
    {
        "id": numpy.repeat(parent_ids, 2),
        "number": numpy.tile([1, 2], PARENT_COUNT),
        "kind": draw_labels(2 * PARENT_COUNT),
    }
)
dimension = pyarrow.table(
    {"customer": numpy.arange(DIMENSION_COUNT), "segment": draw_labels(DIMENSION_COUNT)}
)


def count_groups(rows: pyarrow.Table, keys: list[str]) -> pyarrow.Table:
    return rows.group_by(keys, use_threads=False).aggregate([([], "count_all")])


def join_parents(other: pyarrow.Table, key: str) -> pyarrow.Table:
    probe, build = (parents, other) if len(other) < len(parents) else (other, parents)
    return probe.join(build, key, join_type="inner", use_threads=False)


def count_last_children() -> pyarrow.Table:
    """Acero has no window functions, and its `last` does not take a dictionary."""
    codes = children.set_column(2, "kind", children["kind"].combine_chunks().indices)
    ordered = codes.sort_by("number").group_by("id", use_threads=False)
    return count_groups(ordered.aggregate([("kind", "last")]), ["kind_last"])


def find_top_groups() -> pyarrow.Array:
    groups = parents.group_by(["origin", "truck"], use_threads=False).aggregate([("charge", "sum")])
    return pyarrow.compute.select_k_unstable(groups, 20, [("charge_sum", "descending")])


CASES: dict[str, tuple[str, Callable[[], object]]] = {
    "child_join": (
        "SELECT level, kind, count(*) FROM parents JOIN children USING (id) GROUP BY 1, 2",
        lambda: count_groups(join_parents(children, "id"), ["level", "kind"]),
    ),
    "dimension_join": (
        "SELECT segment, count(*) FROM parents JOIN dimension USING (customer) GROUP BY 1",
        lambda: count_groups(join_parents(dimension, "customer"), ["segment"]),
    ),
    "last_child": (
        """SELECT kind, count(*) FROM (
            SELECT DISTINCT ON (id) kind FROM children ORDER BY id, number DESC) GROUP BY 1""",
        count_last_children,
    ),
    "top_groups": (
        "SELECT origin, truck, sum(charge) FROM parents GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 20",
        find_top_groups,
    ),
}


def measure_cpu_ms(run: Callable[[], object]) -> float:
    durations = []
    for _ in range(REPEAT_COUNT):
        start = time.process_time()
        run()
        durations.append(time.process_time() - start)
    return 1000 * float(numpy.median(durations))


def run_benchmark() -> None:
    pyarrow.set_cpu_count(1)
    connection = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    for name, table in (("parents", parents), ("children", children), ("dimension", dimension)):
        connection.register(name, table)
    print("| Case | DuckDB, CPU ms | Acero, CPU ms |\n|---|---|---|")
    for name, (query, run_acero) in CASES.items():

        def run_duckdb(query: str = query) -> object:
            return connection.execute(query).fetchall()

        print(f"| `{name}` | {measure_cpu_ms(run_duckdb):.0f} | {measure_cpu_ms(run_acero):.0f} |")


if __name__ == "__main__":
    run_benchmark()
