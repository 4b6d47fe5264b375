"""A historical read of the system catalogs returns their state at the timestamp, or 72000."""

import pytest
from sql.historical_reads import READERS, create_objects, read_with_setting, take_timestamp
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement

RENAME_TABLE = "ALTER TABLE u RENAME TO x"
COUNT_TABLES = "SELECT count(*) FROM pg_class WHERE relname = 'x'"

# (query, DDL that changes its result). {table_id} is the OID of u.
CHANGES = {
    "pg_class": (COUNT_TABLES, RENAME_TABLE),
    "pg_attribute": (
        "SELECT count(*) FROM pg_attribute WHERE attrelid = {table_id}",
        "ALTER TABLE u ADD tax int",
    ),
    "pg_constraint": (
        "SELECT count(*) FROM pg_constraint WHERE conrelid = {table_id}",
        "ALTER TABLE u ADD CHECK (price > 0) NOT VALID",
    ),
    "pg_roles": (
        "SELECT rolcreatedb FROM pg_roles WHERE rolname = '{name}_other'",
        "ALTER ROLE {other} CREATEDB",
    ),
    "information_schema": (
        "SELECT count(*) FROM information_schema.tables WHERE table_name = 'x'",
        RENAME_TABLE,
    ),
    "obj_description": (
        "SELECT obj_description({table_id}, 'pg_class')",
        "COMMENT ON TABLE u IS 'c'",
    ),
    "to_regclass": ("SELECT to_regclass('x') IS NULL", RENAME_TABLE),
    "pg_describe_object": ("SELECT pg_describe_object(1259, {table_id}, 0)", RENAME_TABLE),
    "regclass output": ("SELECT {table_id}::oid::regclass", RENAME_TABLE),
    "regclass input": (
        "SELECT 'u'::regclass::oid",
        f"{RENAME_TABLE}; CREATE VIEW u AS SELECT",
    ),
    "inlined text body": ("SELECT get_name({table_id})", RENAME_TABLE),
    "inlined parsed body": ("SELECT get_parsed_name({table_id})", RENAME_TABLE),
    "domain in a body": ("SELECT get_name_by_domain({table_id})", RENAME_TABLE),
    "variable": ("SELECT get_name_by_variable({table_id})", RENAME_TABLE),
    "simple expression": ("SELECT is_missing('x')", RENAME_TABLE),
}
FUNCTIONS = """
    CREATE FUNCTION get_name(oid) RETURNS text LANGUAGE sql AS 'SELECT $1::REGCLASS::text';
    CREATE FUNCTION get_parsed_name(oid) RETURNS text RETURN $1::regclass::text;
    CREATE DOMAIN "Table ID" AS regclass;
    CREATE FUNCTION get_name_by_domain(oid) RETURNS text LANGUAGE sql
        AS 'SELECT $1::"Table ID"::text';
    CREATE FUNCTION get_name_by_variable(oid) RETURNS text LANGUAGE plpgsql
        AS 'DECLARE id regclass := $1; BEGIN RETURN id; END';
    CREATE FUNCTION is_missing(text) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN RETURN to_regclass($1) IS NULL; END'
"""


def format_query(gateway_pair, session, query):
    [(table_id,)] = session.execute("SELECT 'u'::regclass::oid")
    return query.format(name=gateway_pair.name, table_id=table_id)


@pytest.mark.parametrize("change", CHANGES)
def test_ddl_rejects_only_earlier_timestamps(gateway_pair, change):
    query, ddl = CHANGES[change]
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(FUNCTIONS)
        session = gateway_pair.open_session(1)
        query = format_query(gateway_pair, session, query)
        old_rows = try_statement(session, query)
        old_timestamp = take_timestamp(session)
        assert read_with_setting(session, old_timestamp, query) == old_rows
        run_ddl(ddl)
        new_rows = try_statement(session, query)
        assert new_rows != old_rows
        for read_rows in READERS:
            assert read_rows(session, old_timestamp, query) == "72000"
            assert read_rows(session, take_timestamp(session), query) == new_rows


@pytest.mark.parametrize("change", ["regclass output", "simple expression"])
def test_a_cached_plan_is_checked_again(gateway_pair, change):
    query, ddl = CHANGES[change]
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(FUNCTIONS)
        session = gateway_pair.open_session(1)
        session.execute(f"PREPARE cached AS {format_query(gateway_pair, session, query)}")
        session.execute(f"SET nyala.snapshot_timestamp = {take_timestamp(session)}")
        session.execute("BEGIN; EXECUTE cached")
        run_ddl(ddl)
        assert try_statement(session, "EXECUTE cached") == "72000"
        session.execute("ROLLBACK")


@pytest.mark.parametrize("source", ["t", "generate_series(1, 1)"])
def test_a_cursor_sees_no_later_grant(gateway_pair, source):
    with create_objects(gateway_pair) as run_ddl:
        session = gateway_pair.open_session(1)
        session.execute(f"SET nyala.snapshot_timestamp = {take_timestamp(session)}")
        privilege = f"has_table_privilege('{gateway_pair.name}_other', 'u', 'SELECT')"
        session.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT {privilege} FROM {source}")
        run_ddl("GRANT SELECT ON u TO {other}")
        assert try_statement(session, "FETCH c") == "72000"
        session.execute("ROLLBACK")


@pytest.mark.parametrize("source", ["t", "generate_series(1, 1) AS price"])
def test_a_running_query_sees_no_later_ddl(gateway_pair, source):
    with create_objects(gateway_pair):
        session, other_session = (gateway_pair.open_session(0) for _ in range(2))
        session.execute(f"SET nyala.snapshot_timestamp = {take_timestamp(session)}")
        query = f"SELECT CASE WHEN {PAUSE} THEN to_regclass(left('x', price)) END FROM {source}"
        outcome = run_with_pause(
            session, lambda: try_statement(session, query), other_session, RENAME_TABLE
        )
        assert outcome == "72000"


def test_copy_of_a_catalog_is_checked(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        session = gateway_pair.open_session(1)
        timestamp = take_timestamp(session)
        run_ddl(RENAME_TABLE)
        assert read_with_setting(session, timestamp, "COPY pg_class TO STDOUT") == "72000"


def test_a_transaction_reads_no_catalog_from_before_the_timestamp(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        session = gateway_pair.open_session(1)
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        run_ddl(RENAME_TABLE)
        session.execute(f"SET nyala.snapshot_timestamp = {take_timestamp(gateway_pair.owner)}")
        assert try_statement(session, COUNT_TABLES) == "72000"
        session.execute("ROLLBACK")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) > 0 FROM pg_roles",
        "SELECT pg_has_role('pg_monitor', 'MEMBER')",
        "SELECT pg_backend_pid() > 0 FROM pg_settings, pg_sleep(0) WHERE name = 'work_mem'",
        "SELECT nextval('s') > 0 AND now() > '2020-01-01' AND concat(price) = '111' FROM t",
    ],
)
def test_unrelated_ddl_rejects_no_read(gateway_pair, query):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("CREATE SEQUENCE s")
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl(f"GRANT SELECT ON u TO {{other}}; {RENAME_TABLE}")
        for read_rows in READERS:
            assert read_rows(gateway_pair.open_session(1), timestamp, query) == [(True,)]
