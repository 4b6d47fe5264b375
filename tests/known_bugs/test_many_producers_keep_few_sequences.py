"""With a thousand producers per tablet, a resend after 30 later sequences has an unknown outcome.

journal/bug-many-producers-keep-few-sequences.md has the cause.
"""

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_many_producers_keep_few_sequences(create_cluster):
    client = nyala.connect(create_cluster(tservers=1, masters=1, gateways=0).directory)
    table = client.create_table("events", pa.schema({"id": pa.int64()}), "id", tablet_count=1)
    for client_id in range(2, 1100):
        table.create_writer(client_id).upsert({"id": [0]}, sequence=1)
    writer = table.create_writer(1)
    for sequence in range(1, 32):
        writer.upsert({"id": [sequence]}, sequence=sequence)
    try:
        outcome = table.create_writer(1).upsert({"id": [1]}, sequence=1).was_already_delivered
    except nyala.WriteError as error:
        outcome = error.code
    assert_equal(True, outcome)
