"""The replay of a log of version 0.4.0 gives the outcomes that this version reported."""

import nyala
from compatibility.stored_transactions import (
    FIXTURE_NAME,
    LARGE_SIZE,
    ROW_COUNT,
    SMALL_SIZE,
    TABLET_COUNTS,
    begin_increments,
)
from compatibility.test_stored_data import start_from_fixture


def test_only_the_committed_transactions_have_an_effect(create_cluster):
    cluster = start_from_fixture(create_cluster, FIXTURE_NAME)
    client, session = nyala.connect(cluster.directory), cluster.open_connection()
    for tablet_count in TABLET_COUNTS:
        query = f"SELECT total, length(padding), count(*) FROM totals_{tablet_count} GROUP BY 1, 2"
        assert session.execute(query).fetchall() == [(2, LARGE_SIZE, ROW_COUNT)]
        begin_increments(client, client.open_table(f"totals_{tablet_count}"), SMALL_SIZE).commit()
        assert session.execute(query).fetchall() == [(3, SMALL_SIZE, ROW_COUNT)]
