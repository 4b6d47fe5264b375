"""Snapshots of a table whose ranges change."""

import pytest
from cluster_control import wait_until

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
QUERY = "SELECT count(*) FROM events"
READERS = {
    "transaction": (f"{BEGIN}; {QUERY}", QUERY),
    "cursor": (f"BEGIN; DECLARE event_cursor CURSOR FOR {QUERY}", "FETCH event_cursor"),
}


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute(
        "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day))"
        " PARTITION BY RANGE (day) WITH (tablets = 1)"
    )
    return gateway_pair.owner


def load_day(session, day):
    session.execute(f"SELECT nyala.add_range_partition('events', {day}, {day + 1})")
    session.execute(f"INSERT INTO events VALUES (1, {day})")


def test_exported_snapshot_has_range_of_other_gateway(gateway_pair, owner):
    exporter, importer = gateway_pair.open_session(1), gateway_pair.open_session(0)
    for day in range(1, 4):
        exporter.execute(QUERY)
        load_day(owner, day)
        exporter.execute(BEGIN)
        (snapshot_id,) = exporter.execute("SELECT pg_export_snapshot()").fetchone()
        importer.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot_id}'")
        assert importer.execute(QUERY).fetchone() == (day,)
        for session in (importer, exporter):
            session.execute("ROLLBACK")


@pytest.mark.parametrize("reader_name", READERS)
def test_snapshot_has_range_of_other_gateway(gateway_pair, owner, reader_name):
    first_statements, second_statement = READERS[reader_name]
    reader = gateway_pair.open_session(1)
    for day in range(1, 4):
        load_day(owner, day)
        reader.execute(first_statements)
        assert reader.execute(second_statement).fetchone() == (day,)
        reader.execute("ROLLBACK")


@pytest.mark.parametrize("reader_name", READERS)
def test_open_snapshot_omits_added_range(gateway_pair, owner, reader_name):
    first_statements, second_statement = READERS[reader_name]
    reader = gateway_pair.open_session(0)
    for day in range(2):
        reader.execute(first_statements)
        load_day(owner, day)
        assert reader.execute(second_statement).fetchone() == (day,)
        reader.execute("ROLLBACK")


@pytest.mark.parametrize("reader_name", READERS)
def test_range_drop_waits_for_open_snapshot(gateway_pair, owner, reader_name):
    first_statements, second_statement = READERS[reader_name]
    reader, observer = gateway_pair.open_session(0), gateway_pair.open_session(0)
    load_day(owner, 0)
    reader.execute(first_statements)
    drop = gateway_pair.start_call(
        owner.execute, "SELECT nyala.drop_range_partition('events', 0, 1)"
    )
    waiters = "SELECT FROM pg_locks WHERE relation = 'events'::regclass AND NOT granted"
    try:
        wait_until(lambda: drop.done() or observer.execute(waiters).rowcount)
        assert reader.execute(second_statement).fetchone() == (1,)
    finally:
        reader.execute("ROLLBACK")
    drop.result()
    assert reader.execute(QUERY).fetchone() == (0,)
