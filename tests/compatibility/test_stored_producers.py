"""A producer resends what version 0.3.0 has applied."""

from contextlib import suppress

import nyala
from compatibility.stored_producers import CLIENT_ID, FIXTURE_NAME, WRITES
from compatibility.test_stored_data import start_from_fixture


def test_resend_that_cannot_have_been_rejected_is_delivered(create_cluster):
    cluster = start_from_fixture(create_cluster, FIXTURE_NAME)
    table = nyala.connect(cluster.directory).open_table("totals")
    writer = table.create_writer(CLIENT_ID)
    assert WRITES["upsert"](writer).was_already_delivered
    assert WRITES["delete"](writer).was_already_delivered
    with suppress(nyala.WriteError):
        WRITES["increment"](writer)
    WRITES["last"](writer)
    assert table.scan().read_all().sort_by("id").to_pydict() == {"id": [1, 3], "total": [11, 30]}

    cluster.open_connection().execute("TRUNCATE totals")
    assert WRITES["upsert"](table.create_writer(CLIENT_ID)).was_already_delivered
    assert table.scan().read_all().num_rows == 0
