"""A read at nyala.last_commit_timestamp includes the session's removals of rows."""

import pytest
from sql.historical_reads import read_with_setting
from sql.write_comparison import fetch_value


@pytest.mark.parametrize(
    ("removal", "expected_rows"),
    [
        ("TRUNCATE t", []),
        ("TRUNCATE t, u", []),
        ("BEGIN; TRUNCATE t; COMMIT", []),
        ("SELECT nyala.drop_range_partition('t', 1, 2)", [(2,)]),
    ],
)
def test_the_last_commit_timestamp_covers_a_removal(session, removal, expected_rows):
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE u (id int);
        SELECT nyala.add_range_partition('t', id, id + 1) FROM generate_series(1, 2) id
    """)
    session.execute("INSERT INTO t VALUES (1), (2)")
    session.execute(removal)
    timestamp = fetch_value(session, "SHOW nyala.last_commit_timestamp")
    assert read_with_setting(session, timestamp, "TABLE t") == expected_rows
