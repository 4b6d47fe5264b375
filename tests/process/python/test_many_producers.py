"""Thousands of producers, whose records a server keeps on disk."""

from concurrent.futures import ThreadPoolExecutor

import nyala
import pyarrow as pa
from faults.memory import assert_nodes_within

LIMIT_MIB = 256
PRODUCER_COUNT = 8000
THREAD_COUNT = 8
ROWS = pa.table({"id": range(300), "total": [1] * 300})


def test_records_stay_complete_within_the_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=2",
        tservers=1,
        masters=1,
        gateways=0,
        memory_limit=f"{LIMIT_MIB}MiB",
    )
    client = nyala.connect(cluster.directory)
    table = client.create_table("counters", ROWS.schema, "id", tablet_count=100)
    writer = table.create_writer(1)
    for sequence in range(1, 101):
        writer.upsert(ROWS, increment="total", sequence=sequence)

    def send_batches(thread_index):
        own_table = nyala.connect(cluster.directory).open_table("counters")
        for client_id in range(2 + thread_index, 2 + PRODUCER_COUNT, THREAD_COUNT):
            own_table.create_writer(client_id).upsert(ROWS, increment="total", sequence=1)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(send_batches, range(THREAD_COUNT)))
    writer.upsert(ROWS, increment="total", sequence=101)
    assert_nodes_within(cluster, LIMIT_MIB)

    cluster.stop_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    assert table.create_writer(1).upsert(ROWS, increment="total", sequence=1).was_already_delivered
    for client_id in range(2, PRODUCER_COUNT, 100):
        table.create_writer(client_id).upsert(ROWS, increment="total", sequence=1)
    assert set(table.scan("total").read_all()["total"].to_pylist()) == {PRODUCER_COUNT + 101}
