"""Queries read the jsonb and char(n) values that 0.2.0 imported without normalizing them."""

from cluster_control import wait_until
from compatibility.stored_text_forms import COLUMNS, FIXTURE_NAME, ROWS
from compatibility.test_stored_data import start_from_fixture
from sql.statements import try_statement

QUERIES = [
    "SELECT id FROM events WHERE payload ->> 'depot' = 'riga' ORDER BY id",
    "SELECT id FROM events WHERE payload #>> '{depot,name}' = 'riga' ORDER BY id",
    """SELECT count(*) FROM events WHERE payload @> '{"depot": "riga"}'""",
    """SELECT count(*) FROM events WHERE payload @> '{"depot": {"open": true}}'""",
    "SELECT payload ->> 'depot', count(*) FROM events GROUP BY 1 ORDER BY 1",
    "SELECT country, count(*) FROM events GROUP BY 1 ORDER BY 1",
    "SELECT count(DISTINCT country) FROM events",
    "SELECT id FROM events WHERE country LIKE '__ ' ORDER BY id",
    "SELECT id FROM events WHERE country = 'LV' ORDER BY id",
]


def test_pushed_expressions_match_a_heap_table(create_cluster):
    with start_from_fixture(create_cluster, FIXTURE_NAME).open_connection() as session:
        actual = [session.execute(query).fetchall() for query in QUERIES]
        session.execute(f"CREATE TEMPORARY TABLE events ({COLUMNS})")
        session.cursor().executemany("INSERT INTO events VALUES (%s, %s, %s)", ROWS)
        assert actual == [session.execute(query).fetchall() for query in QUERIES]


def test_member_of_invalid_json_is_an_error_until_the_row_is_repaired(create_cluster):
    queries = [
        "SELECT id FROM invalid_events WHERE payload ->> 'depot' IS NULL",
        "SELECT count(payload #>> '{depot,name}') FROM invalid_events",
        """SELECT count(*) FROM invalid_events WHERE payload @> '{"depot": "riga"}'""",
    ]
    with start_from_fixture(create_cluster, FIXTURE_NAME).open_connection() as session:
        assert [try_statement(session, query) for query in queries] == ["22P02"] * len(queries)
        session.execute("UPDATE invalid_events SET payload = '{}' WHERE id = 0")
        assert [try_statement(session, query) for query in queries] == [[(0,)]] * len(queries)


def test_invalid_value_does_not_prevent_statistics(create_cluster):
    with start_from_fixture(create_cluster, FIXTURE_NAME).open_connection() as session:
        for name in ("invalid_events", "events"):
            session.execute(f"INSERT INTO {name} SELECT generate_series(100, 11000)")
        query = "SELECT count(DISTINCT tablename) FROM pg_stats WHERE schemaname = 'public'"
        wait_until(lambda: session.execute(query).fetchone() == (2,))
        session.execute("ANALYZE invalid_events")
