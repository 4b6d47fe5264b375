"""A transaction knows the range partitions that its own DDL has left."""

import pytest
from sql.statements import try_statement

CREATE_TABLE = """
    CREATE TABLE events (device int, day int, PRIMARY KEY (device, day)) PARTITION BY RANGE (day);
    SELECT nyala.add_range_partition('events', 5, 6)
"""


@pytest.mark.parametrize(
    ("statements", "expected_days"),
    [
        ("TRUNCATE events", [5]),
        ("TRUNCATE events; SELECT nyala.add_range_partition('events', 4, 5)", [4, 5]),
        ("TRUNCATE events; SELECT nyala.drop_range_partition('events', 5, 6)", []),
        (f"DROP TABLE events; {CREATE_TABLE}", [5]),
    ],
)
def test_a_row_outside_every_range_fails_at_its_insert(session, statements, expected_days):
    session.execute(CREATE_TABLE)
    session.execute(f"""
        {statements};
        DO $$ BEGIN
            FOR event_day IN 4..6 LOOP
                BEGIN
                    INSERT INTO events VALUES (1, event_day);
                EXCEPTION WHEN check_violation THEN NULL;
                END;
            END LOOP;
        END $$
    """)
    assert [day for _, day in session.execute("TABLE events ORDER BY day")] == expected_days


def test_the_functions_for_ranges_see_earlier_calls(session):
    session.execute(CREATE_TABLE)
    session.execute("""
        BEGIN;
        SELECT nyala.add_range_partition('events', 6, 8),
            nyala.drop_range_partition('events', 5, 6),
            nyala.add_range_partition('events', NULL::int, 6)
    """)
    query = "SELECT * FROM nyala.list_range_partitions('events')"
    assert try_statement(session, query) == [(None, "6"), ("6", "8")]
    assert try_statement(session, "SELECT nyala.add_range_partition('events', 7, 9)") == "42P07"


@pytest.mark.parametrize("bounds", [(None, "3"), (1, "3"), ("1", 3)])
def test_bounds_can_be_parameters_without_a_type(session, bounds):
    session.execute(CREATE_TABLE)
    query = "SELECT upper FROM nyala.list_range_partitions('events')"
    session.execute("SELECT nyala.add_range_partition('events', %s, %s)", bounds)
    assert try_statement(session, query) == [("3",), ("6",)]
    session.execute("SELECT FROM nyala.drop_range_partition(%s, %s, %s)", ["events", *bounds])
    assert try_statement(session, query) == [("6",)]
    session.execute("SELECT nyala.add_range_partition('events', lower => %s, upper => %s)", bounds)
    assert try_statement(session, query) == [("3",), ("6",)]
