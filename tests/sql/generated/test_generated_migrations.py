"""Generated migrations agree with PostgreSQL's tables, also for functions and earlier handles."""

import re
from datetime import datetime

import nyala
import pytest
from sql.statement_generator import SEEDS, StatementGenerator
from sql.write_comparison import fetch_value, observe_statement

MIGRATION_COUNT = 10
FUNCTIONS = """
    CREATE FUNCTION get_stable(int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT a::int FROM t WHERE id = $1 % 12 + 1';
    CREATE FUNCTION get_cached(int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) + sum(b::int) % 7 FROM t WHERE id > $1); END';
    CREATE FUNCTION get_dynamic(int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'DECLARE n int; BEGIN EXECUTE ''SELECT count(a) FROM t'' INTO n; RETURN n + $1; END'
"""
MIGRATION_GRAMMAR = {
    "column": ["a", "b"],
    "type": ["int", "bigint", "numeric", "numeric(9,2)"],
    "function": ["get_stable", "get_cached", "get_dynamic"],
    "backfill": [
        "UPDATE t SET added = <function>(id)",
        "DO $$DECLARE r record; BEGIN FOR r IN SELECT id, <function>(id) AS n FROM ids LOOP"
        " UPDATE t SET added = r.n WHERE id = r.id; END LOOP; END$$",
        "CREATE TABLE saved AS WITH u AS (UPDATE t SET added = <function>(id) RETURNING *) TABLE u;"
        " TABLE saved; DROP TABLE saved",
        "MERGE INTO t USING ids ON t.id = ids.id WHEN MATCHED THEN"
        " UPDATE SET added = <function>(ids.id)",
    ],
    "step": [
        "ALTER TABLE t ALTER <column> TYPE <type>",
        "ALTER TABLE t ALTER <column> TYPE <type> USING <function>(id)",
        "ALTER TABLE t ADD added int; <backfill>; TABLE t; ALTER TABLE t DROP <COLUMN>;"
        " ALTER TABLE t RENAME added TO <COLUMN>",
        "ALTER TABLE t ADD added int DEFAULT <function>(3); TABLE t; ALTER TABLE t DROP added",
        "CREATE TABLE next (id int PRIMARY KEY, a <type>, b <type>);"
        " INSERT INTO next SELECT id, <function>(id), a FROM t; ALTER TABLE t RENAME TO former;"
        " ALTER TABLE next RENAME TO t; DROP TABLE former",
        "UPDATE t SET <column> = <function>(id) WHERE id % 2 = 0",
        "SELECT id, <function>(id) FROM ids",
    ],
    "migration": ["<step>", "<step>; <step>", "SAVEPOINT s; <step>; ROLLBACK TO s; <step>"],
    "end": ["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"],
}
HANDLE_GRAMMAR = {
    "precision": [0, 3, 6],
    "migration": [
        "ALTER TABLE t RENAME TO former_@; CREATE TABLE t (LIKE former_@ INCLUDING ALL)",
        "ALTER TABLE t RENAME n TO former_@; ALTER TABLE t ADD n int",
        "ALTER TABLE t DROP n; ALTER TABLE t ADD n int",
        "ALTER TABLE t ADD added_@ int DEFAULT @",
        "ALTER TABLE t ALTER seen TYPE timestamp(<precision>)",
        "ALTER TABLE t ALTER n TYPE bigint",
        "TRUNCATE t",
    ],
}


def split_statements(text):
    """Keeps the body of a DO statement together."""
    parts = text.split("$$")
    parts[::2] = [part.replace(";", "\n") for part in parts[::2]]
    return "$$".join(parts).split("\n")


def observe_reference(session, statement):
    """In a conversion's function, PostgreSQL reads the old rows as if they had the new type."""
    if match := re.fullmatch(r" *(ALTER TABLE t ALTER (\w+) TYPE .*) USING (.*)", statement):
        statement, column, value = match.groups()
        session.execute(f"UPDATE t SET {column} = {value}")
    return observe_statement(session, statement)


@pytest.mark.parametrize("seed", SEEDS)
def test_functions_read_a_table_under_migration(comparison, schema_name, seed):
    comparison.create_table("t", "id int PRIMARY KEY, a int, b int", "tablets = 2")
    comparison.create_table("ids", "id int PRIMARY KEY", "tablets = 1")
    comparison.compare_statement("INSERT INTO ids SELECT generate_series(1, 12)")
    comparison.compare_statement("INSERT INTO t SELECT id, id * 2, id * 3 FROM ids")
    comparison.connection.execute(FUNCTIONS)
    reference, session = comparison.reference_connection, comparison.connection
    reference.execute(f"SET search_path = pg_temp, {schema_name}")
    reference.prepare_threshold = session.prepare_threshold = None
    generator = StatementGenerator(seed, MIGRATION_GRAMMAR)
    compared_count = 0
    for _ in range(MIGRATION_COUNT):
        migration = generator.expand_template("BEGIN; <migration>; <end>")
        for statement in split_statements(migration):
            actual = observe_statement(session, statement)
            if actual != "0A000":
                assert actual == observe_reference(reference, statement), (statement, migration)
            if isinstance(actual, str):
                comparison.compare_statement("ROLLBACK")
                break
        else:
            compared_count += 1
        comparison.compare_tables()
    assert compared_count >= MIGRATION_COUNT / 4


@pytest.mark.parametrize("seed", SEEDS)
def test_earlier_handles_act_as_new_ones_or_fail(gateway_pair, seed):
    owner, reader = gateway_pair.owner, gateway_pair.open_session(1)
    owner.prepare_threshold = None
    owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, n int, seen timestamp(0)) WITH (tablets = 1);
        CREATE TABLE commits (id int)
    """)
    generator = StatementGenerator(seed, HANDLE_GRAMMAR)
    seen = datetime(2024, 3, 10, 1, 2, 3, 456789)
    for index in range(MIGRATION_COUNT):
        table = gateway_pair.open_table("t")
        table.upsert({"id": [0], "n": [index]})
        queries = [
            "SELECT to_jsonb(t) FROM t WHERE $1 > 0",
            "SELECT to_jsonb(data) FROM nyala.read_changes(NULL::t, 0, $1)",
        ]
        for number, query in enumerate(queries):
            reader.execute(f"PREPARE query_{index}_{number} (bigint) AS {query}")
        migration = generator.expand_template("<migration>").replace("@", str(index))
        owner.execute(migration)

        # The handle's row must equal that of SQL.
        owner.execute(f"INSERT INTO t (id, n, seen) VALUES (-1, {index}, '{seen}')")
        try:
            table.upsert({"id": [-2], "n": [index], "seen": [seen]})
        except nyala.Error:
            expected_count = 1
        else:
            expected_count = 2
        rows = owner.execute("SELECT to_jsonb(t) - 'id' FROM t WHERE id < 0").fetchall()
        assert rows == rows[:1] * expected_count, migration

        owner.execute("INSERT INTO commits VALUES (1)")
        timestamp = fetch_value(owner, "SHOW nyala.last_commit_timestamp")
        expected = observe_statement(owner, "SELECT to_jsonb(t) FROM t")
        for number in range(len(queries)):
            actual = observe_statement(reader, f"EXECUTE query_{index}_{number} ({timestamp})")
            assert actual == expected, migration
        owner.execute("DELETE FROM t WHERE id < 0")
