"""A lease that is taken through an old table handle does not cover a range that was added since.

journal/bug-lease-omits-added-range.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 500_000
SCAN_SECONDS = 60
HOLD_SECONDS = 80


def make_rows(row_count):
    return {
        "id": np.arange(row_count),
        "month": np.full(row_count, 2),
        "note": [f"{row:0100}" for row in range(row_count)],
    }


def scan_slowly(table):
    row_count = 0
    for batch in table.scan():
        row_count += batch.num_rows
        time.sleep(SCAN_SECONDS * batch.num_rows / ROW_COUNT)
    return row_count


def scan_held_snapshot(table):
    with table.hold_snapshot() as snapshot:
        time.sleep(HOLD_SECONDS)
        return table.scan(timestamp=snapshot.timestamp).read_all().num_rows


def get_outcome(future):
    try:
        return future.result()
    except nyala.Error as error:
        print(error)
        return error.code


@timing_dependent_bug
def test_lease_omits_added_range(create_cluster):
    cluster = create_cluster(masters=1)
    with ThreadPoolExecutor() as pool:
        session = cluster.open_connection()
        session.execute(
            "CREATE TABLE t (id bigint, month int, note text, PRIMARY KEY (id, month))"
            " PARTITION BY RANGE (month) WITH (history_window = '5s')"
        )
        session.execute("SELECT nyala.add_range_partition('t', '1', '2')")
        tables = [nyala.connect(cluster.directory).open_table("t") for _ in range(3)]
        session.execute("SELECT nyala.add_range_partition('t', '2', '3')")
        tables[0].upsert(make_rows(ROW_COUNT))
        futures = [pool.submit(scan_slowly, tables[1]), pool.submit(scan_held_snapshot, tables[2])]
        while not all(future.done() for future in futures):
            tables[0].upsert(make_rows(1000))
            time.sleep(1)
        assert_equal([ROW_COUNT, ROW_COUNT], [get_outcome(future) for future in futures])
