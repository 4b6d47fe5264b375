"""Rows that take longer to reach a follower than the failure timeout."""

import random

import nyala
import pyarrow as pa
import pytest
from faults.network import limit_bandwidth


@pytest.mark.usefixtures("network_namespace")
def test_largest_row_commits_on_a_slow_network(create_cluster):
    cluster = create_cluster(masters=1, gateways=0, memory_limit="2GiB")
    client = nyala.connect(cluster.directory, timeout_seconds=90)
    schema = pa.schema({"id": pa.int64(), "first": pa.binary(), "second": pa.binary()})
    table = client.create_table("documents", schema, "id", tablet_count=1)
    other_table = client.create_table("drafts", schema, "id", tablet_count=1)
    limit_bandwidth("200mbit")
    values = {name: [random.Random(name).randbytes(15 << 20)] for name in ("first", "second")}
    table.insert({"id": [1], **values})
    with client.create_transaction() as transaction:
        transaction.insert(table, {"id": [2], **values})
        transaction.insert(other_table, {"id": [2]})
    assert table.scan(["id"]).read_all().num_rows == 2
