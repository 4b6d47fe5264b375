"""A producer's resend is reported as delivered although its rows were rejected and never applied.

journal/bug-producer-resend-of-rejected-rows.md has the cause.
"""

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug

SCHEMA = pa.schema({"id": pa.int64(), "total": pa.int16()})
REJECTED_WRITES = {
    "duplicate_key": lambda writer: writer.insert([{"id": 1, "total": 5}], sequence=1),
    "overflow": lambda writer: writer.upsert(
        [{"id": 1, "total": 30000}], increment="total", sequence=1
    ),
}


def is_reported_as_delivered(write_rows, writer):
    try:
        return write_rows(writer).was_already_delivered
    except nyala.WriteError:
        return False


@deterministic_bug
def test_producer_resend_of_rejected_rows(create_cluster):
    delivered_names = []
    cluster = create_cluster(masters=1, gateways=0)
    for name, write_rows in REJECTED_WRITES.items():
        table = nyala.connect(cluster.directory).create_table(name, SCHEMA, "id")
        table.insert([{"id": 1, "total": 30000}])
        writer = table.create_writer(5)
        assert not is_reported_as_delivered(write_rows, writer)
        writer.insert({"id": range(2, 100)}, sequence=2)
        restarted_writer = nyala.connect(cluster.directory).open_table(name).create_writer(5)
        if is_reported_as_delivered(write_rows, restarted_writer):
            delivered_names.append(name)
        assert table.get_rows([{"id": 1}]).to_pylist() == [{"id": 1, "total": 30000}]
    assert_equal([], delivered_names)
