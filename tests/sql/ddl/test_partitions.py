"""CREATE TABLE ... PARTITION OF, and the statements on such partitions."""

import random

import psycopg
import pytest
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows, fetch_value

TABLE_SQL = (
    "CREATE TABLE events (id int, day int, note text DEFAULT 'none' CHECK (note <> ''),"
    " PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
)
PARTITIONS_SQL = """
    CREATE TABLE early PARTITION OF events FOR VALUES FROM (MINVALUE) TO (10);
    CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20);
    INSERT INTO events VALUES (1, 9), (1, 10)
"""
TEMPLATES = [
    *["CREATE TABLE {partition} PARTITION OF events FOR VALUES FROM ({day}) TO ({day} + 4)"] * 4,
    "CREATE TABLE IF NOT EXISTS {partition} PARTITION OF events"
    " FOR VALUES FROM ({bound}) TO ({other_bound})",
    "DROP TABLE IF EXISTS {partition}, {other_partition}",
    "TRUNCATE {relation}, {partition}",
    "ALTER TABLE {partition} RENAME TO {other_partition}",
    *["INSERT INTO {relation} (id, day) VALUES ({id}, {day}) RETURNING *"] * 8,
    "INSERT INTO {relation} AS t (id, day) VALUES ({id}, {day})"
    " ON CONFLICT (id, day) DO UPDATE SET note = t.note || '+'",
    "INSERT INTO {relation} (id, day) VALUES ({id}, {day}), ({id}, {day} + 1)"
    " ON CONFLICT DO NOTHING",
    "UPDATE {relation} SET day = day + 2 WHERE id = {id} AND day = {day}",
    "UPDATE {relation} SET note = 'updated' WHERE id = {id}",
    "UPDATE {relation} SET note = 'by key' WHERE id = {id} AND day = {day}",
    "DELETE FROM {relation} WHERE id = {id} AND day = {day}",
    "MERGE INTO {relation} t USING (SELECT {id} AS id, {day} AS day) s"
    " ON (t.id, t.day) = (s.id, s.day) WHEN MATCHED THEN UPDATE SET day = t.day - 1"
    " WHEN NOT MATCHED THEN INSERT (id, day) VALUES (s.id, s.day)",
    "ALTER TABLE events ADD {column} int DEFAULT {id}",
    "ALTER TABLE events DROP {column}",
    "ALTER TABLE events DROP {column}, ADD {column} int",
    "ALTER TABLE events ALTER {column} TYPE bigint USING id * 2",
    "ALTER TABLE events RENAME {column} TO {other_column}",
]
PARTITION_NAMES = ["part_a", "part_b", "part_c"]


@pytest.fixture
def events(session):
    session.execute(f"{TABLE_SQL}; {PARTITIONS_SQL}")


def list_ranges(session):
    return fetch_rows(session, "SELECT * FROM nyala.list_range_partitions('events')")


@pytest.mark.parametrize("seed", range(3))
def test_generated_statements_match_postgresql(comparison, seed):
    generator = random.Random(seed)
    comparison.reference_connection.execute("SET search_path = pg_temp")
    comparison.compare_statement(TABLE_SQL)
    choices = {
        "partition": PARTITION_NAMES,
        "relation": ["events", "events", *PARTITION_NAMES],
        "column": ["weight", "price"],
        "bound": ["MINVALUE", "MAXVALUE", "NULL", "'4'", "7.6", "true", "id", "(SELECT 1)"],
        "day": range(10),
        "id": range(2),
    }
    for _ in range(200):
        values = {
            prefix + name: generator.choice(options)
            for name, options in choices.items()
            for prefix in ("", "other_")
        }
        comparison.compare_statement(generator.choice(TEMPLATES).format(**values), prepare=False)
        for name in ("events", *PARTITION_NAMES):
            comparison.compare_statement(f"SELECT to_json(t) FROM {name} t", prepare=False)


@pytest.mark.parametrize(
    ("column_type", "lower", "upper"),
    [
        ("text", "'a''\"\\,{}'", "'é'"),
        ("timestamptz", "'2027-01-02 03:04:05.678'", "'infinity'"),
        ("date", "'01/02/2027'", "'02/02/2027'"),
        ("numeric(5, 2)", "-1.005", "2"),
        ("bytea", "'\\x00'", "'\\x0000'"),
    ],
)
def test_bounds_keep_their_values(session, column_type, lower, upper):
    session.execute(f"""
        SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata';
        CREATE TABLE events ("Key's" {column_type}) PARTITION BY RANGE ("Key's");
        CREATE TABLE "First's" PARTITION OF events FOR VALUES FROM ({lower}) TO ({upper});
        CREATE TABLE rest PARTITION OF events FOR VALUES FROM ({upper}) TO (MAXVALUE);
        INSERT INTO "First's" VALUES ({lower}); INSERT INTO events VALUES ({upper})
    """)
    assert try_statement(session, f'INSERT INTO "First\'s" VALUES ({upper})') == "23514"
    assert fetch_value(session, 'SELECT count(*) FROM "First\'s"') == 1
    session.execute('DROP TABLE "First\'s"')
    assert fetch_rows(session, f'SELECT "Key\'s" = {upper} FROM events') == [(True,)]


def test_copy_checks_the_bounds(session, events):
    def copy_rows(text):
        with session.cursor().copy("COPY late (day, id) FROM STDIN") as copy:
            copy.write(text)

    copy_rows("11\t2\n")
    with pytest.raises(psycopg.errors.CheckViolation, match='"late" violates partition'):
        copy_rows("12\t3\n9\t3\n")
    with session.cursor().copy("COPY late (id, day) TO STDOUT") as copy:
        assert sorted(map(bytes, copy)) == [b"1\t10\n", b"2\t11\n"]


def test_unsupported_statements_change_nothing(session, schema_name, events):
    session.execute(f"""
        CREATE DOMAIN weight AS int; ALTER TABLE events ADD weight weight;
        GRANT SELECT (weight) ON late TO PUBLIC;
        CREATE SCHEMA {schema_name}_old; ALTER TABLE early SET SCHEMA {schema_name}_old
    """)
    for statement in (
        "CREATE TABLE rest PARTITION OF events DEFAULT",
        "CREATE TABLE rest PARTITION OF events (CHECK (id > 0)) FOR VALUES FROM (20) TO (30)",
        "ALTER TABLE events DETACH PARTITION late",
        "ALTER TABLE late RENAME note TO remark",
        "ALTER VIEW late RESET (check_option)",
        "CREATE OR REPLACE VIEW late AS TABLE events",
        "ALTER TABLE events ALTER weight TYPE bigint",
        "DROP DOMAIN weight CASCADE",
        f"DROP SCHEMA {schema_name}_old CASCADE",
        "DELETE FROM ONLY events",
        "TRUNCATE ONLY events",
        "SELECT tableoid::regclass, count(*) FROM events GROUP BY 1",
        "SELECT id FROM events WHERE tableoid = 'late'::regclass",
    ):
        assert try_statement(session, statement) == "0A000", statement
    assert fetch_value(session, "SELECT count(*) FROM events") == 2
    session.execute(f"DROP TABLE events; DROP SCHEMA {schema_name}_old")


def test_drop_table_deletes_rows_and_drop_view_keeps_them(session, events):
    session.execute("BEGIN; DROP TABLE late; ROLLBACK; CREATE VIEW notes AS SELECT note FROM late")
    assert try_statement(session, "DROP TABLE late") == "2BP01"
    assert try_statement(session, "ALTER TABLE events DROP note") == "2BP01"
    execute_statements(session, "DROP TABLE late CASCADE", "DROP VIEW early")
    assert list_ranges(session) == [(None, "10")]
    assert fetch_rows(session, "SELECT day FROM events") == [(9,)]


def test_drop_keeps_a_range_that_exceeds_the_bounds(session, events):
    execute_statements(
        session,
        "SELECT nyala.drop_range_partition('events', 10, 20)",
        "SELECT nyala.add_range_partition('events', 10, 21)",
    )
    assert try_statement(session, "DROP TABLE late") == "0A000"
    session.execute("SELECT nyala.drop_range_partition('events', 10, 21)")
    session.execute("DROP TABLE late")
    assert list_ranges(session) == [(None, "10")]
    assert try_statement(session, "DROP TABLE events, early") == "DROP TABLE"


def test_partition_has_its_own_privileges_on_every_gateway(gateway_pair):
    role = gateway_pair.name
    execute_statements(
        gateway_pair.owner,
        f"{TABLE_SQL}; {PARTITIONS_SQL}",
        f"GRANT ALL ON late TO {role}; GRANT CREATE ON SCHEMA {role} TO {role}",
        "ALTER TABLE events DROP note, ADD weight int DEFAULT 3",
    )
    session = gateway_pair.open_role_session(1)
    for statement in (
        "TABLE events",
        "TABLE early",
        "COPY early FROM STDIN",
        "TRUNCATE early",
        "DROP TABLE late",
        "CREATE TABLE rest PARTITION OF events FOR VALUES FROM (20) TO (30)",
        "CREATE VIEW rest WITH (partition_bounds = '{{NULL,10}}') AS TABLE events",
    ):
        assert try_statement(session, statement) == "42501", statement
    execute_statements(session, "TRUNCATE late", "INSERT INTO late VALUES (2, 19)")
    assert fetch_rows(session, "TABLE late") == [(2, 19, 3)]
    assert gateway_pair.read_column("events", 1) == [9, 19]


def test_replay_does_not_evaluate_the_bounds(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        TABLE_SQL,
        "CREATE SEQUENCE days",
        "CREATE TABLE first PARTITION OF events FOR VALUES FROM (nextval('days')) TO (9)",
        "INSERT INTO events VALUES (1, 1)",
    )
    session = gateway_pair.open_session(1)
    assert fetch_rows(session, "SELECT day FROM first") == [(1,)]


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize("day_type", ["int", "numeric(4, 1)", "day_number"])
def test_conditions_are_evaluated_only_for_rows_of_the_partition(session, pushdown, day_type):
    session.execute(f"""
        CREATE DOMAIN day_number AS int;
        {TABLE_SQL.replace("day int", f"day {day_type}")}; {PARTITIONS_SQL};
        UPDATE late SET note = '5';
        CREATE FUNCTION is_five(note text) RETURNS bool IMMUTABLE COST 0.001 LANGUAGE plpgsql
            AS 'BEGIN RETURN note::int = 5; END';
        CREATE FUNCTION read_late() RETURNS SETOF late STABLE LANGUAGE sql AS 'TABLE late';
        SET nyala.enable_pushdown = {pushdown}
    """)
    keys = "(VALUES (1, 9), (1, 10)) keys (key_id, key_day)"
    join_condition = "id = key_id AND day = key_day"
    expected_outcomes = {
        "SELECT id FROM late WHERE {}": [(1,)],
        "SELECT count(*) FROM read_late() WHERE {}": [(1,)],
        "UPDATE late SET note = '5' WHERE {}": "UPDATE 1",
        "UPDATE late SET note = '5' WHERE {} AND id = 1 AND day IN (9, 10) RETURNING id": [(1,)],
        f"UPDATE late SET note = '5' FROM {keys} WHERE {{}} AND {join_condition}": "UPDATE 1",
        "DELETE FROM late WHERE {} AND id = 1 AND day = 9": "DELETE 0",
        f"MERGE INTO late USING {keys} ON {{}} AND {join_condition}"
        " WHEN MATCHED THEN UPDATE SET note = '5'": "MERGE 1",
    }
    for prefix in ("SELECT", "BEGIN; INSERT INTO early VALUES (2, 9)"):
        session.execute(prefix)
        # Each condition raises an error for the rows of the other partition.
        for condition in ("note::int = 5", "is_five(note)", "3 / (4 - length(note)) = 1"):
            for template, expected in expected_outcomes.items():
                statement = template.format(condition)
                assert try_statement(session, statement) == expected, statement


def test_truncate_only_of_an_empty_table_rejects_restart_identity(session, events):
    execute_statements(session, "DELETE FROM events", "TRUNCATE ONLY events")
    assert try_statement(session, "TRUNCATE ONLY events RESTART IDENTITY") == "0A000"
