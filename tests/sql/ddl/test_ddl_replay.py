"""DDL has the same effect on every gateway, or fails with 0A000."""

import pytest
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

DIVERGING_STATEMENTS = [
    "EXPLAIN ANALYZE EXECUTE select_into",
    "EXPLAIN ANALYZE SELECT 1 AS x INTO local_table",
    "CREATE FUNCTION f(staging.amount%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION f() RETURNS pg_temp.staging.amount%TYPE LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION f() RETURNS TABLE (a staging.amount%TYPE) LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION f(staging) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "DROP FUNCTION get_one(staging.amount%TYPE)",
    "REVOKE ALL ON FUNCTION get_one(staging.amount%TYPE) FROM PUBLIC",
    "ALTER FUNCTION get_one(staging.amount%TYPE) RENAME TO other",
    "ALTER FUNCTION get_one(staging.amount%TYPE) SECURITY DEFINER",
    "CREATE TABLE u (id int PRIMARY KEY, LIKE staging)",
    "ALTER TABLE t ADD a bigint DEFAULT 't'::regclass::bigint",
    "ALTER TABLE t ADD a text DEFAULT 't'::regclass::oid::text",
    "ALTER TABLE t ALTER id SET DEFAULT nextval({oid})",
    "CREATE VIEW v AS SELECT '{oid}'::regclass",
    "CREATE VIEW v AS SELECT CAST({oid} AS regclass)",
    "UPDATE pg_proc SET prosecdef = true WHERE proname = 'get_one'",
    "DELETE FROM pg_description WHERE false",
    "SELECT pg_import_system_collations('public')",
]


def test_statements_that_would_diverge_are_rejected(session):
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE numbers;
        CREATE FUNCTION get_one(numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE TEMPORARY TABLE staging (amount numeric(10, 2));
        PREPARE select_into AS SELECT 1 AS x INTO local_table
    """)
    oid = fetch_value(session, "SELECT 'numbers'::regclass::oid")
    outcomes = {
        statement: observe_statement(session, statement.format(oid=oid))
        for statement in DIVERGING_STATEMENTS
    }
    assert outcomes == dict.fromkeys(DIVERGING_STATEMENTS, "0A000")


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE FUNCTION f(t.id%TYPE) RETURNS t.id%TYPE LANGUAGE sql AS 'SELECT 1'",
        "PREPARE p AS SELECT 1 AS x INTO TEMPORARY local_table; EXPLAIN ANALYZE EXECUTE p",
        "CREATE TEMPORARY TABLE u (id serial PRIMARY KEY, note text); VACUUM FULL u",
        "ALTER TABLE t ADD CHECK (id < 100000::bigint) NOT VALID",
        "SELECT FROM pg_class WHERE relname = 't' FOR UPDATE",
        "UPDATE pg_settings SET setting = '5MB' WHERE name = 'work_mem'",
    ],
)
def test_similar_statements_are_accepted(session, statement):
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    for part in statement.split("; "):
        assert not isinstance(observe_statement(session, part), str)


def test_defaults_that_depend_on_settings_are_the_same_on_every_gateway(create_cluster):
    cluster = create_cluster(gateways=2, masters=1)
    with cluster.open_connection("gateway-0") as connection:
        connection.execute(r"""
            CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
            SET extra_float_digits = -10; SET bytea_output = escape; SET quote_all_identifiers = on;
            ALTER TABLE t ADD ratio text DEFAULT (1 / 3.0::float8)::text,
                ADD bytes text DEFAULT '\x41'::bytea::text, ADD name text DEFAULT quote_ident('a')
        """)
    missing_values = """
        SELECT attmissingval::text FROM pg_attribute
        WHERE attrelid = 't'::regclass AND atthasmissing ORDER BY attnum
    """
    for gateway in ["gateway-0", "gateway-1"]:
        with cluster.open_connection(gateway) as connection:
            assert fetch_rows(connection, "TABLE t") == [(1, "0.33333", "A", '"a"')]
            assert fetch_rows(connection, missing_values) == [
                ("{0.33333}",),
                ("{A}",),
                (r'{"\"a\""}',),
            ]


def test_a_prepared_select_into_creates_its_table_on_every_gateway(gateway_pair):
    gateway_pair.owner.execute("PREPARE select_into AS SELECT random() AS x INTO samples")
    gateway_pair.owner.execute("EXECUTE select_into")
    expected = gateway_pair.owner.execute("TABLE samples").fetchall()
    assert len(expected) == 1
    assert gateway_pair.open_session(1).execute("TABLE samples").fetchall() == expected
