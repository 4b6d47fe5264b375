"""No statement returns a row that was inserted after DDL has taken the role's access away."""

import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_value

FUNCTION_SQL = """CREATE OR REPLACE FUNCTION is_visible(id int) RETURNS boolean STABLE
    LANGUAGE sql RETURN {}"""
POLICY_SQL = "ALTER TABLE tariffs ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON tariffs "
# The setup, and the restriction. {0} is the role and the schema.
CASES = {
    "privilege": ("", "REVOKE SELECT ON tariffs FROM {0}"),
    "schema": ("", "REVOKE USAGE ON SCHEMA {0} FROM {0}"),
    "function": (
        f"{FUNCTION_SQL.format('true')}; {POLICY_SQL} USING (is_visible(id))",
        FUNCTION_SQL.format("id = 0"),
    ),
    "membership": (
        f"GRANT pg_checkpoint TO {{0}}; {POLICY_SQL} TO pg_checkpoint USING (true)",
        "REVOKE pg_checkpoint FROM {0}",
    ),
    "bypass": (
        f"ALTER ROLE {{0}} BYPASSRLS; {POLICY_SQL} USING (id = 0)",
        "ALTER ROLE {0} NOBYPASSRLS",
    ),
}


def create_tariffs(gateway_pair, setup):
    sql = (
        f"""CREATE TABLE tariffs (id int PRIMARY KEY); GRANT SELECT ON tariffs TO {{0}}; {setup}"""
    )
    execute_statements(
        gateway_pair.owner, sql.format(gateway_pair.name), "INSERT INTO tariffs VALUES (0)"
    )


def change_and_insert(gateway_pair, change):
    execute_statements(
        gateway_pair.owner, change.format(gateway_pair.name), "INSERT INTO tariffs VALUES (1)"
    )


def run_delayed_query(gateway_pair, change, scans, earlier_query="SELECT"):
    """Returns the result of a query that waits before its first scan until `change` is in force."""
    holder, reader = gateway_pair.open_session(0), gateway_pair.open_role_session(0)
    reader.execute(earlier_query)
    key = fetch_value(reader, "SELECT pg_backend_pid()")
    holder.execute(f"SELECT pg_advisory_lock({key})")
    query = f"SELECT -1 FROM pg_advisory_lock({key}) UNION ALL {scans}"
    result = gateway_pair.start_statement(reader, query)
    wait_until(lambda: fetch_value(holder, f"SELECT pg_blocking_pids({key})"))
    change_and_insert(gateway_pair, change)
    holder.execute(f"SELECT pg_advisory_unlock({key})")
    return result.result()


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize(
    ("case", "expected"),
    [("schema", "42P01"), ("function", [(0,)]), ("membership", []), ("bypass", [(0,)])],
)
def test_prepared_statement_in_a_block(gateway_pair, gateway_index, case, expected):
    setup, restriction = CASES[case]
    create_tariffs(gateway_pair, setup)
    reader = gateway_pair.open_role_session(gateway_index)
    reader.execute("BEGIN; PREPARE read_tariffs AS SELECT id FROM tariffs")
    assert reader.execute("EXECUTE read_tariffs", prepare=False).fetchall() == [(0,)]
    change_and_insert(gateway_pair, restriction)
    assert try_statement(reader, "EXECUTE read_tariffs") == expected


@pytest.mark.parametrize("scans", ["TABLE tariffs", "TABLE tariffs UNION ALL TABLE tariffs"])
@pytest.mark.parametrize("case", CASES)
def test_statement_with_a_late_snapshot(gateway_pair, case, scans):
    setup, restriction = CASES[case]
    create_tariffs(gateway_pair, setup)
    expected = "40001" if setup else "42501"
    assert run_delayed_query(gateway_pair, restriction, scans) == expected


LIMIT_SQL = "CREATE OR REPLACE FUNCTION get_limit() RETURNS int {} RETURN {}"
# The planner inlines or evaluates each function, and keeps the plan of a PL/pgSQL expression.
NESTED_SQL = """CREATE FUNCTION get_inlined() RETURNS int STABLE RETURN get_limit();
    CREATE FUNCTION get_cached() RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN get_limit(); END'"""
RESTRICTIONS = {
    "policy": POLICY_SQL + "USING (id < $limit); CREATE VIEW visible WITH (security_invoker) AS "
    "TABLE tariffs",
    "view": "CREATE VIEW visible AS SELECT * FROM tariffs WHERE id < $limit",
}


def create_limited_view(gateway_pair, restriction, limit, volatility):
    create_tariffs(
        gateway_pair,
        f"""{LIMIT_SQL.format(volatility, 9)}; {NESTED_SQL};
        {RESTRICTIONS[restriction].replace("$limit", limit)}; GRANT SELECT ON visible TO {{0}}""",
    )


@pytest.mark.parametrize("restriction", RESTRICTIONS)
@pytest.mark.parametrize("volatility", ["IMMUTABLE", "STABLE"])
@pytest.mark.parametrize("limit", ["get_limit()", "get_inlined()", "get_cached()"])
def test_statement_with_the_result_of_a_replaced_function(
    gateway_pair, restriction, limit, volatility
):
    create_limited_view(gateway_pair, restriction, limit, volatility)
    change = LIMIT_SQL.format(volatility, 1)
    assert run_delayed_query(gateway_pair, change, "TABLE visible", "TABLE visible") == "40001"


def test_replaced_function_fails_no_query_of_a_view_without_one(gateway_pair):
    create_limited_view(gateway_pair, "view", "9", "IMMUTABLE")
    change = LIMIT_SQL.format("IMMUTABLE", 1)
    rows = run_delayed_query(gateway_pair, change, "TABLE visible", "SELECT get_limit()")
    assert sorted(rows) == [(-1,), (0,), (1,)]


def test_function_that_was_replaced_earlier_fails_no_statement(gateway_pair):
    create_limited_view(gateway_pair, "policy", "get_limit()", "IMMUTABLE")
    reader = gateway_pair.open_role_session(0)
    assert try_statement(reader, "TABLE visible") == [(0,)]
    change_and_insert(gateway_pair, LIMIT_SQL.format("IMMUTABLE", 1))
    assert try_statement(reader, "TABLE visible") == [(0,)]


def test_unrelated_membership_fails_no_statement(gateway_pair):
    create_tariffs(gateway_pair, CASES["membership"][0])
    rows = run_delayed_query(gateway_pair, "GRANT pg_monitor TO {0}", "TABLE tariffs")
    assert sorted(rows) == [(-1,), (0,), (1,)]


def test_open_cursor_outlives_a_revocation(gateway_pair):
    create_tariffs(gateway_pair, "")
    reader = gateway_pair.open_role_session(1)
    reader.execute("BEGIN; DECLARE rows CURSOR FOR TABLE tariffs")
    change_and_insert(gateway_pair, CASES["privilege"][1])
    assert try_statement(reader, "FETCH ALL rows") == [(0,)]


@pytest.mark.parametrize(
    "change",
    [
        "GRANT EXECUTE ON FUNCTION is_visible TO pg_monitor",
        # This overflows the queue of invalidations, so the reader discards all its caches.
        """DO $$ BEGIN FOR i IN 1..300 LOOP
            CREATE TEMPORARY TABLE scratch (a int PRIMARY KEY, b text); DROP TABLE scratch;
        END LOOP; END $$""",
    ],
    ids=["grant", "temporary_tables"],
)
def test_unchanged_policy_function_fails_no_statement(gateway_pair, change):
    create_tariffs(gateway_pair, CASES["function"][0])
    assert sorted(run_delayed_query(gateway_pair, change, "TABLE tariffs")) == [(-1,), (0,), (1,)]


def test_prepared_statement_after_a_slow_one_of_its_message(gateway_pair):
    setup, restriction = CASES["membership"]
    create_tariffs(gateway_pair, setup)
    holder, reader = gateway_pair.open_session(0), gateway_pair.open_role_session(0)
    key = fetch_value(reader, "SELECT pg_backend_pid()")
    holder.execute(f"SELECT pg_advisory_lock({key})")
    reader.execute("""BEGIN; PREPARE count_rows AS
        SELECT set_config('a.count', count(*)::text, true) FROM tariffs; EXECUTE count_rows""")
    result = gateway_pair.start_statement(
        reader, f"SELECT FROM pg_advisory_lock({key}); EXECUTE count_rows"
    )
    wait_until(lambda: fetch_value(holder, f"SELECT pg_blocking_pids({key})"))
    change_and_insert(gateway_pair, restriction)
    holder.execute(f"SELECT pg_advisory_unlock({key})")
    result.result()
    assert fetch_value(reader, "SHOW a.count") == "0"
