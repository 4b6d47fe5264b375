"""A function that decides which rows a role sees reads the same state as those rows."""

import pytest
from sql.historical_reads import create_objects, take_timestamp
from sql.statements import try_statement

DYNAMIC_BODY = """LANGUAGE plpgsql AS $$ DECLARE price int; BEGIN
    EXECUTE 'SELECT price FROM ' || chr(117) INTO price; RETURN price; END $$"""
FUNCTIONS = {
    "volatile": f"int {DYNAMIC_BODY}",
    "stable": f"int STABLE {DYNAMIC_BODY}",
    "evaluated by the planner": f"int IMMUTABLE {DYNAMIC_BODY}",
    "inlined": "SETOF int STABLE LANGUAGE sql AS 'SELECT price FROM u'",
}
CONDITION = "price IN (SELECT * FROM get_price())"
RESTRICTIONS = {
    "policy": f"""GRANT SELECT ON t TO {{name}}; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING ({CONDITION});
        CREATE VIEW visible WITH (security_invoker) AS SELECT id FROM t""",
    "view": f"CREATE VIEW visible WITH (security_barrier) AS SELECT id FROM t WHERE {CONDITION}",
}


def create_restriction(run_ddl, function, restriction):
    """A row of t is visible while u has its price."""
    run_ddl(f"""
        CREATE FUNCTION get_price() RETURNS {FUNCTIONS[function]}; {RESTRICTIONS[restriction]};
        CREATE TABLE copy (id int); GRANT ALL ON u, copy, visible TO {{name}}
    """)


def run_and_roll_back(session, statements, query):
    session.execute("BEGIN")
    for statement in statements:
        session.execute(statement)
    outcome = try_statement(session, query)
    session.pgconn.exec_(b"ROLLBACK")
    return outcome


@pytest.mark.parametrize("function", FUNCTIONS)
@pytest.mark.parametrize("restriction", RESTRICTIONS)
def test_an_uncommitted_member_reads_no_earlier_row(gateway_pair, function, restriction):
    with create_objects(gateway_pair) as run_ddl:
        create_restriction(run_ddl, function, restriction)
        session = gateway_pair.open_role_session(1)
        setting = f"SET LOCAL nyala.snapshot_timestamp = {take_timestamp(gateway_pair.owner)}"
        run_ddl("DELETE FROM t")
        for write, query, expected in [
            ("UPDATE u SET price = 111", "TABLE visible", "72000"),
            ("UPDATE u SET price = 111", "SELECT get_price() FROM u", [(111,)]),
            ("INSERT INTO copy VALUES (7)", "TABLE visible UNION ALL TABLE copy", [(7,)]),
        ]:
            assert run_and_roll_back(session, [write, setting], query) == expected


@pytest.mark.parametrize("restriction", RESTRICTIONS)
def test_a_changed_setting_combines_no_two_states(gateway_pair, restriction):
    with create_objects(gateway_pair) as run_ddl:
        create_restriction(run_ddl, "volatile", restriction)
        session = gateway_pair.open_role_session(1)
        # The role has never seen a row of t.
        before_joining = take_timestamp(gateway_pair.owner)
        run_ddl("DELETE FROM t; UPDATE u SET price = 111")
        as_member = take_timestamp(gateway_pair.owner)
        run_ddl("UPDATE u SET price = 0; INSERT INTO t VALUES (2, 111)")
        for row_timestamp, function_timestamp, expected in [
            (before_joining, as_member, "72000"),
            (0, as_member, "72000"),
            (before_joining, 0, "72000"),
            (before_joining, before_joining, []),
        ]:
            statements = [
                f"SET LOCAL nyala.snapshot_timestamp = {row_timestamp}",
                "DECLARE ids CURSOR FOR TABLE visible",
                f"SET LOCAL nyala.snapshot_timestamp = {function_timestamp}",
            ]
            assert run_and_roll_back(session, statements, "FETCH ALL ids") == expected


def test_a_function_reads_no_uncommitted_member_of_a_partition(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("""
            DROP TABLE u; CREATE TABLE members (price int PRIMARY KEY) PARTITION BY RANGE (price);
            CREATE TABLE u PARTITION OF members FOR VALUES FROM (0) TO (1000)
        """)
        create_restriction(run_ddl, "stable", "policy")
        session = gateway_pair.open_role_session(1)
        setting = f"SET LOCAL nyala.snapshot_timestamp = {take_timestamp(gateway_pair.owner)}"
        run_ddl("DELETE FROM t")
        statements = ["INSERT INTO u VALUES (111)", setting]
        assert run_and_roll_back(session, statements, "TABLE visible") == "72000"
