"""A transaction that inserts 36 million unordered keys ends with OUTCOME_UNKNOWN, and its table
stays unreadable.

journal/bug-bulk-insert-of-random-keys-blocks-table.md has the cause.
"""

import time

import numpy
import nyala
import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 36_000_000
BATCH_ROW_COUNT = 1_000_000
KEY_MULTIPLIER = 1_327_217_885


@timing_dependent_bug
def test_bulk_insert_of_random_keys_blocks_table(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit="256MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
    client = nyala.connect(cluster.directory)
    table = client.open_table("parcels")
    start_time = time.monotonic()
    try:
        with client.create_transaction() as transaction:
            for first_index in range(0, ROW_COUNT, BATCH_ROW_COUNT):
                indexes = numpy.arange(first_index, first_index + BATCH_ROW_COUNT)
                transaction.insert(table, {"id": indexes * KEY_MULTIPLIER % 2**31})
        outcome = "committed"
    except nyala.Error as error:
        outcome = error.code
    print(f"transaction: {time.monotonic() - start_time:.0f} s")
    try:
        row_count = session.execute("SELECT count(*) FROM parcels").fetchone()[0]
    except psycopg.Error as error:
        row_count = error.sqlstate
    print(cluster.run_command("tables").stdout)
    assert_equal(("committed", ROW_COUNT), (outcome, row_count))
