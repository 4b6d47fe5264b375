"""A scanner that idles after its first batch fails with SNAPSHOT_TOO_OLD if one tablet is small.

journal/bug-idle-scanner-has-no-lease.md has the cause.
"""

import time

import numpy as np
import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

LARGE_ROW_COUNT = 300_000
READER_COUNT = 4


def make_rows(month, row_count):
    return {
        "id": np.arange(row_count),
        "month": np.full(row_count, month),
        "note": [f"{row:0100}" for row in range(row_count)],
    }


def count_rows(reader):
    try:
        return reader.read_all().num_rows
    except nyala.Error as error:
        return error.code


@timing_dependent_bug
def test_idle_scanner_has_no_lease(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id bigint, month int, note text, PRIMARY KEY (id, month))"
        " PARTITION BY RANGE (month) WITH (history_window = '5s')"
    )
    session.execute("SELECT nyala.add_range_partition('t', '1', '2')")
    session.execute("SELECT nyala.add_range_partition('t', '2', '3')")
    table = nyala.connect(cluster.directory).open_table("t")
    second_row_count = 30
    table.upsert(make_rows(1, LARGE_ROW_COUNT))
    table.upsert(make_rows(2, second_row_count))
    readers = [nyala.connect(cluster.directory).open_table("t").scan() for _ in range(READER_COUNT)]
    for _ in range(20):
        table.upsert(make_rows(1, 1000))
        time.sleep(1)
    assert_equal(
        [LARGE_ROW_COUNT + second_row_count] * READER_COUNT,
        [count_rows(reader) for reader in readers],
    )
