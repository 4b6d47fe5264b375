"""A steady stream of upserts to the newest rows of a table, from a process of its own."""

import multiprocessing
import random
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow
from compare_duckdb import NYALA

BATCH_ROW_COUNT = 1000
WRITER_COUNT = 16
ACTIVE_SHARE = 0.07


@dataclass(frozen=True)
class UpsertLoad:
    cluster_directory: Path
    table_name: str
    key_columns: list[str]
    updated_columns: list[str]
    rows_per_second: int


def write_batches(load: UpsertLoad, written_row_count: Any) -> None:
    """Gives random active rows the values of others, so the distribution of the values stays."""
    sys.path.insert(0, str(NYALA.parent.parent / "python"))
    import nyala

    def open_table() -> Any:
        client = nyala.connect(str(load.cluster_directory), ignore_sql_rules=True)
        return client.open_table(load.table_name)

    rows = open_table().scan(load.key_columns + load.updated_columns).read_all()
    rows = rows.sort_by([(name, "descending") for name in load.key_columns])
    active_count = max(int(len(rows) * ACTIVE_SHARE), BATCH_ROW_COUNT)
    rows = rows.take(random.sample(range(active_count), active_count)).combine_chunks()
    start_time = time.monotonic()

    def draw_columns(names: list[str]) -> Any:
        offset = random.randint(0, active_count - BATCH_ROW_COUNT)
        return rows.select(names).slice(offset, BATCH_ROW_COUNT).columns

    def run_writer(first_batch_index: int) -> None:
        table = open_table()
        for batch_index in range(first_batch_index, sys.maxsize, WRITER_COUNT):
            due_time = start_time + batch_index * BATCH_ROW_COUNT / load.rows_per_second
            time.sleep(max(due_time - time.monotonic(), 0))
            columns = draw_columns(load.key_columns) + draw_columns(load.updated_columns)
            table.upsert(pyarrow.table(columns, names=rows.column_names))
            with written_row_count.get_lock():
                written_row_count.value += BATCH_ROW_COUNT

    list(ThreadPoolExecutor(WRITER_COUNT).map(run_writer, range(WRITER_COUNT)))


@contextmanager
def run_upserts(load: UpsertLoad) -> Iterator[Callable[[], float]]:
    """Yields a function that returns the rows per second so far."""
    context = multiprocessing.get_context("spawn")
    written_row_count = context.Value("q", 0)
    process = context.Process(target=write_batches, args=(load, written_row_count))
    process.start()
    try:
        while written_row_count.value == 0:
            if not process.is_alive():
                raise RuntimeError(f"the writer failed: exit_code={process.exitcode}")
            time.sleep(0.01)
        start_time = time.monotonic()
        yield lambda: written_row_count.value / (time.monotonic() - start_time)
    finally:
        process.kill()
        process.join()
