"""Measures the latency of writes to random text keys, with deletes and reinserts.

Random keys make every rowset overlap the others, so merges run throughout. The schedule is open
loop. The cluster must not have a table named `churn`.
"""

import argparse
import time

import numpy as np
import nyala
import pyarrow as pa
from numpy.typing import NDArray

BATCH_ROW_COUNT = 1000
LOAD_BATCH_ROW_COUNT = 50_000
VALUE_COLUMN_COUNT = 20
UPDATED_COLUMN_COUNT = 6
KEY_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
OPERATION_CYCLE = ["update"] * 4 + ["delete", "reinsert", "insert"] * 2
# The deleted batches that have yet to be inserted again.
DELETED_BATCH_COUNT = 20


def make_rows(row_ids: NDArray[np.int64], column_count: int, version: int = 0) -> pa.Table:
    hashes = row_ids.astype(np.uint64) * KEY_MULTIPLIER
    columns = {"key": pa.array(hashes).cast(pa.string())}
    for index in range(column_count):
        values = pa.array((hashes >> np.uint64(index + 20)).astype(np.int64) + version)
        columns[f"value_{index}"] = values.cast(pa.string()) if index % 5 == 0 else values
    return pa.table(columns)


def run_traffic(table: nyala.Table, row_count: int, rate: int, duration: int) -> list[float]:
    """Returns the latency of each batch in milliseconds. Exits if the final row count is wrong."""
    random = np.random.default_rng(1)
    batch_count = duration * rate // BATCH_ROW_COUNT
    is_present = np.arange(row_count + batch_count * BATCH_ROW_COUNT) < row_count
    deleted_batches: list[NDArray[np.int64]] = []
    latencies_ms = []
    start_time = time.monotonic()
    for index in range(batch_count):
        operation = OPERATION_CYCLE[index % len(OPERATION_CYCLE)]
        row_ids = random.integers(row_count, size=BATCH_ROW_COUNT)
        if operation == "insert":
            row_ids = np.arange(row_count, row_count + BATCH_ROW_COUNT)
            row_count += BATCH_ROW_COUNT
        elif operation == "delete":
            deleted_batches.append(row_ids)
        elif operation == "reinsert" and len(deleted_batches) > DELETED_BATCH_COUNT:
            row_ids = deleted_batches.pop(0)
        is_present[row_ids] = operation != "delete"
        column_counts = {"update": UPDATED_COLUMN_COUNT, "delete": 0}
        rows = make_rows(row_ids, column_counts.get(operation, VALUE_COLUMN_COUNT), index)
        due_time = start_time + index * BATCH_ROW_COUNT / rate
        time.sleep(max(0, due_time - time.monotonic()))
        (table.delete if operation == "delete" else table.upsert)(rows)
        latencies_ms.append(1000 * (time.monotonic() - due_time))
    actual_count = sum(batch.num_rows for batch in table.scan(["value_1"]))
    if actual_count != is_present.sum():
        raise SystemExit(f"wrong row count: expected={is_present.sum()} actual={actual_count}")
    return latencies_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--tablets", type=int, default=3)
    parser.add_argument("--write-rate", type=int, default=30_000, help="rows per second")
    parser.add_argument("--duration", type=int, default=40, help="seconds")
    options = parser.parse_args()
    schema = make_rows(np.arange(1), VALUE_COLUMN_COUNT).schema
    table = nyala.connect(options.cluster_directory).create_table(
        "churn", schema, primary_key="key", tablet_count=options.tablets
    )
    for first_id in range(0, options.rows, LOAD_BATCH_ROW_COUNT):
        row_ids = np.arange(first_id, min(first_id + LOAD_BATCH_ROW_COUNT, options.rows))
        table.upsert(make_rows(row_ids, VALUE_COLUMN_COUNT))
    latencies_ms = run_traffic(table, options.rows, options.write_rate, options.duration)
    print("p50, p99 and maximum, ms:", *np.percentile(latencies_ms, [50, 99, 100]).round(1))
    seconds = np.array_split(latencies_ms, options.duration)
    print("maximum in each second:", *(round(second.max()) for second in seconds))


if __name__ == "__main__":
    main()
