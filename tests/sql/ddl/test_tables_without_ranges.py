"""Snapshots of a table that has no range, and so no tablet that could give a timestamp."""

import nyala
import pytest
from sql.statements import try_statement

COUNT_ROWS = "SELECT count(*) FROM events"
ADD_RANGE = "SELECT nyala.add_range_partition('events', 0, 10)"
DROP_RANGE = "SELECT nyala.drop_range_partition('events', 0, 10)"


@pytest.fixture
def empty_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(
        "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
    )
    return cluster


@pytest.mark.parametrize(
    "query", [COUNT_ROWS, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {COUNT_ROWS}; COMMIT"]
)
def test_the_reported_snapshot_shows_no_later_row(empty_cluster, query):
    # The second iteration follows the drop of a range.
    for _ in range(2):
        session = empty_cluster.open_connection()
        session.execute(query)
        [(timestamp,)] = session.execute("SHOW nyala.last_snapshot_timestamp")
        session.execute(ADD_RANGE)
        session.execute("INSERT INTO events VALUES (1, 1)")
        session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
        assert try_statement(session, COUNT_ROWS) == [(0,)]
        empty_cluster.open_connection().execute(DROP_RANGE)


def test_a_snapshot_follows_the_drop_of_a_range_that_the_client_never_saw(empty_cluster):
    session = empty_cluster.open_connection()
    table = nyala.connect(empty_cluster.directory).open_table("events")
    session.execute(ADD_RANGE)
    session.execute(DROP_RANGE)
    with table.hold_snapshot() as snapshot:
        assert table.scan(timestamp=snapshot.timestamp).read_all().num_rows == 0


@pytest.mark.parametrize("condition", ["day = ANY('{}')", "day > 5 AND day < 3"])
def test_a_scan_of_no_tablet_reports_a_current_snapshot(empty_cluster, condition):
    writer, session = empty_cluster.open_connection(), empty_cluster.open_connection()
    writer.execute(ADD_RANGE)
    writer.execute("INSERT INTO events VALUES (1, 1)")
    writer.execute("CREATE TABLE days (day int PRIMARY KEY)")
    assert try_statement(session, f"SELECT * FROM days WHERE {condition}") == []
    [(timestamp,)] = session.execute("SHOW nyala.last_snapshot_timestamp")
    writer.execute("INSERT INTO events VALUES (2, 1)")
    session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
    assert try_statement(session, COUNT_ROWS) == [(1,)]
