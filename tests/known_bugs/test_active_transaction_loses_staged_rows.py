"""A native transaction that stages rows every 40 s fails after 5 minutes, if a leader has changed
meanwhile.

journal/bug-active-transaction-loses-staged-rows.md has the cause.
"""

import time

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVER_COUNT = 6
TRANSACTION_COUNT = 2  # A new leader can happen to get the pings for the other table.
ROWS_PER_BATCH = 17  # Staging begins at 16 MiB.


def make_batch(batch_index):
    first_key = batch_index * ROWS_PER_BATCH
    return {
        "id": list(range(first_key, first_key + ROWS_PER_BATCH)),
        "payload": [b"x" * 2**20] * ROWS_PER_BATCH,
    }


@timing_dependent_bug
def test_active_transaction_loses_staged_rows(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", masters=1, tservers=SERVER_COUNT, memory_limit="512MiB"
    )
    session = cluster.open_connection()
    for name in ["later", *(f"first_{index}" for index in range(TRANSACTION_COUNT))]:
        session.execute(
            f"CREATE TABLE {name} (id bigint PRIMARY KEY, payload bytea) WITH (tablets = 1)"
        )
    transactions = []
    for index in range(TRANSACTION_COUNT):
        client = nyala.connect(str(cluster.directory))
        transaction = client.create_transaction()
        transaction.upsert(client.open_table(f"first_{index}"), make_batch(0))
        transactions.append((transaction, client.open_table("later")))
    for index in range(SERVER_COUNT):
        cluster.stop_nodes(f"tserver-{index}")
        cluster.start_nodes(f"tserver-{index}")
    for batch_index in range(8):
        time.sleep(40)
        for transaction, later_table in transactions:
            transaction.upsert(later_table, make_batch(batch_index))
    errors = []
    for transaction, _ in transactions:
        try:
            transaction.commit()
        except nyala.Error as error:
            errors.append(str(error))
    assert_equal([], errors)
