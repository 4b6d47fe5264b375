"""A client refuses the tables of another cluster, whose IDs its own tables have too."""

import nyala
import pyarrow as pa
import pytest

ROWS = pa.table({"id": range(10)})


def test_a_table_of_another_cluster_is_rejected(create_cluster):
    source, target = (create_cluster(masters=1, tservers=1, gateways=0) for _ in range(2))
    orders = nyala.connect(source.directory).create_table("orders", ROWS.schema, "id")
    target_client = nyala.connect(target.directory)
    accounts = target_client.create_table("accounts", ROWS.schema, "id")
    for table in (orders, accounts):
        table.insert(ROWS)

    with pytest.raises(nyala.Error, match="orders belongs to another cluster"):
        target_client.create_transaction().delete(orders, ROWS)
    with orders.hold_snapshot() as snapshot, pytest.raises(nyala.Error, match="another cluster"):
        target_client.scan_part(snapshot.split_scan(1)[0])
    assert orders.scan().read_all().num_rows == ROWS.num_rows

    with nyala.connect(source.directory).create_transaction() as transaction:
        transaction.delete(orders, ROWS)
    assert [table.scan().read_all().num_rows for table in (orders, accounts)] == [0, ROWS.num_rows]
