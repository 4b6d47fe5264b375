"""A producer's resend of the same rows is reported as NOT_APPLIED if their Arrow chunks differ.

journal/bug-producer-resend-with-other-chunks.md has the cause.
"""

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug

ROWS = pa.table({"id": range(100), "total": [1] * 100, "status": [7] * 100})
RESENDS = {
    "two_chunks": pa.concat_tables([ROWS[:50], ROWS[50:]]),
    "column_order": ROWS.select(["id", "status", "total"]),
}


@deterministic_bug
def test_producer_resend_with_other_chunks(create_cluster):
    assert RESENDS["two_chunks"].equals(ROWS)
    totals = {}
    cluster = create_cluster(masters=1, gateways=0)
    for name, resent_rows in RESENDS.items():
        table = nyala.connect(cluster.directory).create_table(name, ROWS.schema, "id")
        table.create_writer(5).upsert(ROWS, increment="total", sequence=1)
        writer = nyala.connect(cluster.directory).open_table(name).create_writer(5)
        try:
            writer.upsert(resent_rows, increment="total", sequence=1)
        except nyala.WriteError as error:
            print(f"{name}: {error}")
            if set(error.result.counts) == {nyala.RowOutcome.NOT_APPLIED}:
                writer.upsert(resent_rows, increment="total", sequence=2)
        totals[name] = set(table.scan("total").read_all()["total"].to_pylist())
    assert_equal({name: {1} for name in RESENDS}, totals)
