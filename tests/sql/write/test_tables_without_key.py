"""A table without a primary key behaves as PostgreSQL's, and shows nobody its hidden key."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from sql.statements import try_statement
from sql.write_comparison import fetch_rows, fetch_value

STATEMENTS = [
    "INSERT INTO readings VALUES ({0}, 'a', '[1]'), ({0}, 'a', '[1]'), (NULL, NULL, NULL)",
    "INSERT INTO readings SELECT n % 7, 'b' FROM generate_series(1, 40) n RETURNING *",
    "INSERT INTO readings SELECT * FROM readings WHERE sensor = {0} AND label = 'a'",
    "INSERT INTO readings DEFAULT VALUES RETURNING readings",
    "INSERT INTO readings VALUES ({0}), ({0}) ON CONFLICT DO NOTHING RETURNING sensor",
    "INSERT INTO readings VALUES ({0}) ON CONFLICT (sensor) DO NOTHING",
    "INSERT INTO readings VALUES ({0}) ON CONFLICT (sensor) DO UPDATE SET label = 'c'",
    "INSERT INTO readings VALUES (1), (-1)",
    "UPDATE readings SET sensor = sensor + 1 WHERE sensor = {0}",
    "UPDATE readings SET sensor = sensor - 1 WHERE sensor = {0} RETURNING old, new",
    "UPDATE readings SET label = md5(label), details = details || '2' WHERE sensor > {0}",
    "UPDATE readings SET label = 'a'",
    "UPDATE readings SET label = name FROM sensors WHERE id = sensor AND id < {0}",
    "UPDATE readings SET label = (SELECT name FROM sensors WHERE id = sensor)",
    "UPDATE readings a SET label = 'd' FROM readings b WHERE a.sensor = b.sensor + {0}",
    "UPDATE sensors SET name = 'e' FROM readings WHERE id = sensor AND id = {0}",
    "DELETE FROM readings WHERE sensor = {0}",
    "DELETE FROM readings WHERE label IS NULL RETURNING *",
    "DELETE FROM readings USING sensors WHERE id = sensor AND id = {0} RETURNING name",
    "DELETE FROM readings WHERE sensor IN (SELECT max(sensor) FROM readings)",
    "SELECT sensor, count(*) FROM readings GROUP BY sensor",
    "SELECT to_json(readings)::text FROM readings JOIN sensors ON id = sensor WHERE id = {0}",
]


@pytest.mark.parametrize("isolation", [None, "READ COMMITTED", "REPEATABLE READ"])
def test_statements_match_postgresql(comparison, isolation):
    comparison.create_table("readings", "sensor int CHECK (sensor >= 0), label text, details jsonb")
    comparison.create_table("sensors", "id int PRIMARY KEY, name text")
    comparison.compare_statement("INSERT INTO sensors SELECT n, n FROM generate_series(0, 5) n")
    generator = random.Random(1)
    for _ in range(25):
        if isolation:
            comparison.compare_statement(f"BEGIN ISOLATION LEVEL {isolation}")
        for statement in generator.choices(STATEMENTS, k=8):
            if isolation:
                comparison.compare_statement("SAVEPOINT attempt")
            outcome = comparison.compare_statement(statement.format(generator.randrange(7)))
            if isolation and (isinstance(outcome, str) or generator.random() < 0.2):
                comparison.compare_statement("ROLLBACK TO attempt")
        if isolation:
            comparison.compare_statement(generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        comparison.compare_tables()


def test_columns_can_be_added_and_all_dropped(comparison):
    comparison.create_table("readings", "sensor int")
    for statement in [
        "INSERT INTO readings VALUES (1), (1)",
        "ALTER TABLE readings ADD label text DEFAULT 'a'",
        "UPDATE readings SET label = label || 'b'",
        "ANALYZE readings",
        "ALTER TABLE readings DROP sensor, DROP label",
        "INSERT INTO readings DEFAULT VALUES",
        "ALTER TABLE readings ADD amount int",
        "DELETE FROM readings",
    ]:
        assert not isinstance(comparison.compare_statement(statement), str)
        comparison.compare_tables()


def test_sql_cannot_see_the_hidden_key(session, schema_name):
    session.execute("CREATE TABLE readings (sensor int); INSERT INTO readings VALUES (1)")
    session.execute("ALTER TABLE readings ADD label text DEFAULT 'a'")
    session.execute("ANALYZE readings")
    statistics_query = "SELECT attname, null_frac FROM pg_stats WHERE schemaname = %s ORDER BY 1"
    assert fetch_rows(session, statistics_query, [schema_name]) == [("label", 0), ("sensor", 0)]
    assert (
        fetch_value(session, "SELECT relnatts FROM pg_class WHERE oid = 'readings'::regclass") == 2
    )
    assert try_statement(session, 'SELECT "nyala:row_number" FROM readings') == "42703"
    for statement in [
        "SELECT xmin FROM readings",
        "DELETE FROM readings RETURNING xmin",
        "UPDATE readings SET label = cmin::text",
        "DELETE FROM readings WHERE xmin::text <> ''",
    ]:
        assert try_statement(session, statement) == "0A000"


@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_copy_keeps_duplicate_rows(session, atomic_commit):
    session.execute("CREATE TABLE readings (sensor int)")
    session.execute(f"SET nyala.atomic_commit = {atomic_commit}")
    for _ in range(2):
        with session.cursor().copy("COPY readings FROM STDIN") as copy:
            copy.write("7\n" * 70_000)
    assert fetch_rows(session, "SELECT sensor, count(*) FROM readings GROUP BY 1") == [(7, 140_000)]
    assert try_statement(session, "DELETE FROM readings") == "DELETE 140000"


def test_range_partitions_need_no_key(session):
    session.execute("CREATE TABLE events (kind text, day int) PARTITION BY RANGE (day)")
    session.execute(
        "SELECT nyala.add_range_partition('events', n, n + 1) FROM generate_series(1, 2) n"
    )
    session.execute("INSERT INTO events VALUES ('a', 1), ('a', 2), ('a', 2)")
    session.execute("ALTER TABLE events RENAME day TO day_number")
    expected_outcomes = {
        "INSERT INTO events VALUES ('a', 3)": "23514",
        "INSERT INTO events VALUES ('a', NULL)": "23514",
        "INSERT INTO events VALUES ('a', 1) ON CONFLICT (day_number) DO NOTHING": "42P10",
        "UPDATE events SET day_number = 3": "23514",
        "ALTER TABLE events DROP day_number": "42P16",
        "UPDATE events SET kind = 'b' WHERE day_number = 2": "UPDATE 2",
        "SELECT nyala.drop_range_partition('events', 1, 2)": [("",)],
        "TABLE events": [("b", 2), ("b", 2)],
    }
    assert {text: try_statement(session, text) for text in expected_outcomes} == expected_outcomes


def test_concurrent_writers_lose_no_row(gateway_pair):
    gateway_pair.owner.execute("CREATE TABLE readings (sensor int, total int)")
    gateway_pair.owner.execute("INSERT INTO readings VALUES (0, 0), (0, 0)")
    table = gateway_pair.open_table("readings")

    def write_rows(session):
        for _ in range(25):
            session.execute("INSERT INTO readings VALUES (1, 1), (1, 1)")
            session.execute("UPDATE readings SET total = total + 1 WHERE sensor = 0 RETURNING *")
            table.insert({"sensor": [1], "total": [1]})

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_rows, [gateway_pair.open_session(index % 2) for index in range(4)]))
    query = "SELECT sensor, total, count(*) FROM readings GROUP BY 1, 2 ORDER BY 1"
    assert fetch_rows(gateway_pair.owner, query) == [(0, 100, 2), (1, 1, 300)]
