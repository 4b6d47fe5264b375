"""A scan at the commit_timestamp of a producer's delivered resend returns no rows, without an
error.

journal/bug-producer-resend-commit-timestamp.md has the cause.
"""

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_producer_resend_commit_timestamp(create_cluster):
    batches = {1: {"id": range(100)}, 2: {"id": range(100, 200)}}
    cluster = create_cluster(masters=1, gateways=0)
    table = nyala.connect(cluster.directory).create_table("t", pa.schema({"id": pa.int64()}), "id")
    writer = table.create_writer(5)
    for sequence, rows in batches.items():
        writer.upsert(rows, sequence=sequence)
    sequence = 1
    result = table.create_writer(5).upsert(batches[sequence], sequence=sequence)
    print(result)
    try:
        ids = table.scan(timestamp=result.commit_timestamp).read_all()["id"].to_pylist()
    except nyala.Error:
        assert_equal(100, 100)
        return  # A refusal is right.
    assert_equal(100, len(set(ids) & set(batches[sequence]["id"])))
