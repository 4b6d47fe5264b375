"""A transaction that is given a table of another cluster changes an unrelated table of its own.

journal/bug-transaction-with-table-of-other-cluster.md has the cause.
"""

from contextlib import suppress

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug

ROWS = pa.table({"id": range(100), "amount": range(100)})


@deterministic_bug
def test_transaction_with_table_of_other_cluster(create_cluster):
    source = create_cluster(masters=1, gateways=0)
    target = create_cluster(masters=1, gateways=0)
    orders = nyala.connect(source.directory).create_table("orders", ROWS.schema, "id")
    target_client = nyala.connect(target.directory)
    accounts = target_client.create_table("accounts", ROWS.schema, "id")
    archive = target_client.create_table("archived_orders", ROWS.schema, "id")
    orders.insert(ROWS)
    accounts.insert(ROWS)
    with suppress(nyala.Error, ValueError), target_client.create_transaction() as transaction:
        transaction.insert(archive, ROWS)
        transaction.delete(orders, ROWS)
    assert_equal(ROWS.num_rows, accounts.scan().read_all().num_rows)
