"""DDL on one gateway."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

REFUSED_STATEMENTS = [
    "CREATE TABLE u (id int PRIMARY KEY DEFERRABLE)",
    "CREATE TABLE u (id int PRIMARY KEY, a int UNIQUE)",
    "CREATE TABLE u (id int PRIMARY KEY REFERENCES t)",
    "CREATE TABLE u (id int PRIMARY KEY, a int GENERATED ALWAYS AS (id) STORED)",
    "CREATE TABLE u (id numeric PRIMARY KEY)",
    "CREATE TABLE u (id numeric(39, 0) PRIMARY KEY)",
    "CREATE TABLE u (id int PRIMARY KEY, a point)",
    "CREATE TABLE u (id jsonb PRIMARY KEY)",
    "CREATE TABLE u (id int PRIMARY KEY, a point[])",
    "CREATE TABLE u (id text COLLATE unicode PRIMARY KEY)",
    "CREATE TABLE u (id int PRIMARY KEY) WITH (user_catalog_table = true)",
    "CREATE TABLE u (id int PRIMARY KEY) USING heap",
    "CREATE TABLE u (id int PRIMARY KEY) INHERITS (t)",
    "CREATE TABLE u (id int PRIMARY KEY) PARTITION BY HASH (id)",
    "CREATE TABLE u (id int PRIMARY KEY, a int) PARTITION BY RANGE (a)",
    "CREATE TABLE u PARTITION OF t FOR VALUES FROM (1) TO (2) PARTITION BY RANGE (k)",
    "CREATE TABLE u (LIKE scratch, PRIMARY KEY (id))",
    "CREATE UNLOGGED TABLE u (id int PRIMARY KEY)",
    "CREATE TEMPORARY TABLE u (id int PRIMARY KEY) USING nyala",
    "CREATE TEMPORARY TABLE u () INHERITS (t)",
    "EXPLAIN ANALYZE CREATE TABLE u AS SELECT 1",
    "EXPLAIN ANALYZE CREATE MATERIALIZED VIEW u AS SELECT 1",
    "CREATE UNLOGGED TABLE u AS SELECT 1",
    "REFRESH MATERIALIZED VIEW t",
    "CREATE TABLE u USING heap AS SELECT 1",
    "CREATE TABLE u AS SELECT point(1, 2)",
    "CREATE MATERIALIZED VIEW u USING heap AS SELECT 1",
    "CREATE MATERIALIZED VIEW u AS SELECT point(1, 2)",
    "CREATE MATERIALIZED VIEW u AS SELECT NULL::scratch IS NULL",
    "CREATE MATERIALIZED VIEW u AS SELECT cardinality('{scratch}'::regclass[])",
    "CREATE VIEW u AS SELECT * FROM scratch",
    "CREATE VIEW u AS SELECT NULL::scratch",
    "CREATE SCHEMA refused CREATE TABLE u (id int UNIQUE)",
    "CREATE UNIQUE INDEX ON t (value)",
    "CREATE UNIQUE INDEX CONCURRENTLY ON t (value)",
    "CREATE DATABASE u",
    "CREATE EXTENSION hstore",
    "CREATE TYPE u AS (a int)",
    "CREATE RULE u AS ON INSERT TO t DO NOTHING",
    "CREATE TRIGGER u BEFORE UPDATE ON t EXECUTE FUNCTION suppress_redundant_updates_trigger()",
    "ALTER TABLE t ALTER value TYPE point USING point(value, value)",
    "ALTER TABLE t ALTER value TYPE text COLLATE unicode",
    "ALTER TABLE t ALTER id TYPE numeric",
    "ALTER TABLE t ADD NOT NULL value NOT VALID",
    "ALTER TABLE t ADD UNIQUE (value)",
    "ALTER TABLE t ADD a text DEFAULT current_setting('work_mem')",
    "ALTER TABLE t ADD a point",
    "ALTER TABLE t SET (hash_columns = 1)",
    "ALTER TABLE t SET ACCESS METHOD heap",
    "CREATE FUNCTION u() RETURNS int SET work_mem FROM CURRENT RETURN 1",
    "ALTER ROLE postgres SET statement_timeout FROM CURRENT",
    "ALTER DATABASE nyala SET work_mem FROM CURRENT",
    "ALTER SYSTEM SET work_mem = '1MB'",
    "DROP TABLE t, scratch",
    "VACUUM FULL t",
    "SELECT lo_create(0)",
]


@pytest.fixture
def table(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 2)")
    session.execute("INSERT INTO t VALUES (1, 10), (2, 20)")
    return session


def list_rows(connection, name="t"):
    return fetch_rows(connection, f"SELECT * FROM {name} ORDER BY 1")


def test_unsupported_statements_are_rejected(table):
    table.execute("CREATE TEMPORARY TABLE scratch (id int)")
    results = {statement: observe_statement(table, statement) for statement in REFUSED_STATEMENTS}
    assert results == dict.fromkeys(REFUSED_STATEMENTS, "0A000")
    assert fetch_value(table, "SELECT to_regclass('u')") is None
    assert list_rows(table) == [(1, 10), (2, 20)]


def test_harmless_statements_are_accepted(table):
    for statement in [
        "VACUUM ANALYZE t",
        "COMMENT ON COLUMN t.value IS 'text'",
        "CREATE TABLE IF NOT EXISTS t (other int)",
        "DROP TABLE IF EXISTS absent",
        "CREATE FUNCTION get_one() RETURNS int SET search_path FROM CURRENT RETURN 1",
        "ALTER TABLE IF EXISTS absent ADD a int",
        "ALTER TABLE t ADD IF NOT EXISTS value int",
        "CREATE TABLE copied (LIKE t INCLUDING ALL, FOREIGN KEY (value) REFERENCES t NOT ENFORCED)",
        "CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY, document jsonb UNIQUE)",
        "CREATE INDEX ON scratch (id, document); TRUNCATE scratch; DROP TABLE scratch",
        "CREATE TEMPORARY TABLE scratch AS SELECT * FROM t",
        "UPDATE scratch SET value = t.value + 1 FROM t WHERE t.id = scratch.id",
        "DISCARD ALL",
    ]:
        table.execute(statement)
    assert list_rows(table) == [(1, 10), (2, 20)]


@pytest.mark.parametrize(
    "option", ["tablets = 0", "tablets = 'many'", "hash_columns = 2", "history_window = '-1s'"]
)
def test_invalid_option_is_an_error(session, option):
    statement = f"CREATE TABLE t (id int PRIMARY KEY) WITH ({option})"
    assert observe_statement(session, statement) == "22023"


def test_options_are_stored(session):
    session.execute(
        "CREATE TABLE t (a text, b int, PRIMARY KEY (a, b))"
        " WITH (tablets = 5, hash_columns = 1, history_window = '2 min')"
    )
    session.execute("ALTER TABLE t SET (history_window = '1h')")
    options = fetch_value(session, "SELECT reloptions FROM pg_class WHERE oid = 't'::regclass")
    assert options == ["tablets=5", "hash_columns=1", "history_window=1h"]


def test_rollback_undoes_ddl(table):
    with table.transaction(force_rollback=True):
        table.execute("CREATE TABLE u (id int PRIMARY KEY); ALTER TABLE t DROP value; TRUNCATE t")
        assert list_rows(table) == []
        table.execute("DROP TABLE t")
    assert list_rows(table) == [(1, 10), (2, 20)]
    table.execute("CREATE TABLE u (id int PRIMARY KEY)")


@pytest.mark.parametrize(
    "statements",
    [
        ["ALTER TABLE t ADD a text NOT NULL DEFAULT 'x'", "INSERT INTO t VALUES (3, 30)"],
        ["ALTER TABLE t ADD a int DEFAULT 5", "UPDATE t SET a = a + value WHERE a = 5 AND id = 1"],
        ["INSERT INTO t VALUES (3)", "ALTER TABLE t ADD a numeric(4, 1) DEFAULT 1.25"],
        ["ALTER TABLE t ADD a int DEFAULT 5", "ALTER TABLE t ALTER a DROP DEFAULT"]
        + ["INSERT INTO t VALUES (3)"],
        ["TRUNCATE t", "ALTER TABLE t DROP value, ADD value text", "INSERT INTO t VALUES (3, 'x')"],
        ["ALTER TABLE t RENAME value TO v", "ALTER TABLE t RENAME id TO value", "DELETE FROM t"],
        ["ALTER TABLE t ADD a int NOT NULL DEFAULT 1", "ALTER TABLE t ALTER a DROP NOT NULL"]
        + ["UPDATE t SET a = NULL WHERE id = 1"],
        ["ALTER TABLE t ADD CHECK (value < 15) NOT VALID", "UPDATE t SET value = 16 WHERE id = 1"],
        ["INSERT INTO t VALUES (3)", "TRUNCATE t", "INSERT INTO t VALUES (1, 1), (3, 3)"],
    ],
)
@pytest.mark.parametrize(
    "beginning", [[], ["BEGIN", "TRUNCATE t", "INSERT INTO t VALUES (1, 10), (2, 20)"]]
)
def test_schema_changes_match_postgresql(comparison, statements, beginning):
    comparison.create_table("t", "id int PRIMARY KEY, value int")
    comparison.compare_statement("INSERT INTO t VALUES (1, 10), (2, 20)")
    for statement in [*beginning, *statements, "COMMIT"] if beginning else statements:
        comparison.compare_statement(statement, prepare=False)
        comparison.compare_statement("SELECT * FROM t", prepare=False)


def test_savepoint_restores_a_truncated_table_and_its_writes(table):
    with table.transaction():
        table.execute("INSERT INTO t VALUES (3, 30)")
        with table.transaction(force_rollback=True):
            table.execute(
                "TRUNCATE t; INSERT INTO t VALUES (4, 40); CREATE TABLE u (LIKE t INCLUDING ALL)"
            )
    assert list_rows(table) == [(1, 10), (2, 20), (3, 30)]


def test_table_is_replaced_in_one_transaction(table):
    with table.transaction():
        table.execute("CREATE TABLE next (id bigint PRIMARY KEY, value text)")
        table.execute("INSERT INTO next SELECT id, value FROM t")
        table.execute("DROP TABLE t; ALTER TABLE next RENAME TO t")
        table.execute(
            "CREATE TABLE transient (id int PRIMARY KEY); INSERT INTO transient VALUES (1)"
        )
        table.execute("DROP TABLE transient")
    assert list_rows(table) == [(1, "10"), (2, "20")]


def test_schema_rename_and_drop_reach_the_tables(table, schema_name):
    other_name = f"{schema_name}_other"
    table.execute(f"ALTER SCHEMA {schema_name} RENAME TO {other_name}")
    table.execute(f"CREATE SCHEMA {schema_name} CREATE TABLE t (id int PRIMARY KEY)")
    assert (list_rows(table), len(list_rows(table, f"{other_name}.t"))) == ([], 2)
    table.execute(f"DROP SCHEMA {other_name} CASCADE; CREATE SCHEMA {other_name}")
    table.execute(f"ALTER TABLE t SET SCHEMA {other_name}; DROP SCHEMA {other_name} CASCADE")


def test_schema_changes_lose_no_concurrent_write(table, open_session):
    is_finished = threading.Event()

    def increment_value(connection):
        count = 0
        while not is_finished.is_set():
            count += connection.execute("UPDATE t SET value = value + 1 WHERE id = 1").rowcount
        return count

    with ThreadPoolExecutor(3) as pool:
        counts = [pool.submit(increment_value, open_session()) for _ in range(3)]
        try:
            for number in range(5):
                table.execute(f"ALTER TABLE t ADD a int DEFAULT {number}")
                table.execute("ALTER TABLE t RENAME a TO b")
                assert fetch_rows(table, "SELECT DISTINCT b FROM t") == [(number,)]
                table.execute("ALTER TABLE t DROP b")
        finally:
            is_finished.set()
    assert list_rows(table)[0] == (1, 10 + sum(count.result() for count in counts))


def test_ddl_that_waits_for_a_cursor_does_not_block_other_sessions(table, open_session):
    altering, other = open_session(), open_session()
    with ThreadPoolExecutor(1) as pool:
        with table.transaction():
            table.execute("DECLARE slow CURSOR FOR TABLE t")
            alteration = pool.submit(altering.execute, "ALTER TABLE t DROP value")
            blockers = f"SELECT pg_blocking_pids({altering.info.backend_pid})"
            wait_until(lambda: fetch_value(other, blockers))
            other.execute("SET lock_timeout = '1ms'")
            other.execute("INSERT INTO t VALUES (3, 30); CREATE VIEW unrelated AS SELECT")
            assert sorted(fetch_rows(table, "FETCH ALL FROM slow")) == [(1, 10), (2, 20)]
        alteration.result()
    assert list_rows(table) == [(1,), (2,), (3,)]


def test_range_partitions_are_added_and_dropped(session):
    with session.transaction():
        session.execute(
            "CREATE TABLE t (id int, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
            " WITH (tablets = 2)"
        )
        session.execute("SELECT nyala.add_range_partition('t', NULL, '2026-02-01')")
        session.execute("INSERT INTO t VALUES (1, '2026-01-31')")
    insert = "INSERT INTO t VALUES (2, '2026-01-01'), (3, '2026-02-01')"
    assert observe_statement(session, insert) == "23514"
    assert session.execute("DELETE FROM t WHERE id = 3 AND day = '2026-02-01'").rowcount == 0

    session.execute("SELECT nyala.add_range_partition('t', date '2026-02-01', '2026-03-01')")
    session.execute(insert)
    assert fetch_rows(session, "SELECT * FROM nyala.list_range_partitions('t')") == [
        (None, "2026-02-01"),
        ("2026-02-01", "2026-03-01"),
    ]
    overlap = "SELECT nyala.add_range_partition('t', '2026-02-15', NULL)"
    assert isinstance(observe_statement(session, overlap), str)

    session.execute("SELECT nyala.drop_range_partition('t', NULL, '2026-02-01')")
    assert fetch_rows(session, "SELECT id FROM t") == [(3,)]


@pytest.fixture
def role_session(table, open_session, schema_name):
    """A session of a role without privileges on table t."""
    role_name = f"role_{uuid.uuid4().hex}"
    table.execute(f"CREATE ROLE {role_name} LOGIN PASSWORD 'secret'")
    table.execute(f"GRANT USAGE ON SCHEMA {schema_name} TO {role_name}")
    yield open_session(user=role_name, password="secret")
    table.execute(f"DROP OWNED BY {role_name}; DROP ROLE {role_name}")


@pytest.mark.parametrize(
    ("statement", "privileges"),
    [
        ("INSERT INTO t VALUES (3, 30)", ["INSERT (id)", "INSERT (value)"]),
        (
            "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET value = 0",
            ["INSERT", "SELECT", "UPDATE"],
        ),
        (
            "UPDATE t SET value = value + 1 WHERE id = 1",
            ["UPDATE", "SELECT (id)", "SELECT (value)"],
        ),
        ("DELETE FROM t WHERE id = 1", ["SELECT (id)", "DELETE"]),
        ("TRUNCATE t", ["TRUNCATE"]),
    ],
)
def test_writes_require_privileges(table, role_session, statement, privileges):
    for privilege in privileges:
        assert observe_statement(role_session, statement) == "42501"
        assert list_rows(table) == [(1, 10), (2, 20)]
        table.execute(f"GRANT {privilege} ON t TO {role_session.info.user}")
    role_session.execute(statement)
    assert list_rows(table) != [(1, 10), (2, 20)]


def test_copy_and_ddl_require_privileges(table, role_session):
    for statement in ("COPY t FROM STDIN", "COPY t TO STDOUT"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            with role_session.cursor().copy(statement):
                pass
    table.execute(f"GRANT ALL ON t TO {role_session.info.user}")
    for statement in [
        "COPY t FROM '/dev/null'",
        "DROP TABLE t",
        "ALTER TABLE t SET (history_window = '1h')",
        "ALTER TABLE t RENAME TO u",
        "SELECT nyala.drop_range_partition('t', 1, 2)",
    ]:
        assert observe_statement(role_session, statement) == "42501", statement


def test_row_security_filters_reads_and_rejects_writes(table, role_session):
    table.execute(f"GRANT ALL ON t TO {role_session.info.user}")
    table.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON t USING (id = 1)")
    assert list_rows(role_session) == [(1, 10)]
    for statement in ("INSERT INTO t VALUES (3)", "UPDATE t SET value = 0", "DELETE FROM t"):
        assert observe_statement(role_session, statement) == "0A000"


def test_read_only_transaction_rejects_changes(table):
    table.execute("SET default_transaction_read_only = on")
    for statement in ("DELETE FROM t", "COPY t FROM '/dev/null'", "TRUNCATE t", "DROP TABLE t"):
        assert observe_statement(table, statement) == "25006"
