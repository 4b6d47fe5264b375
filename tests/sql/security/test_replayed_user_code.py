"""A replay of DDL runs no user's code, and changes no other session's objects silently."""

import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement


@pytest.mark.parametrize(
    "call",
    [
        "query_to_xml('SELECT 1', false, false, '')",
        "table_to_xml('pg_am', false, false, '')",
        "ts_rewrite('a'::tsquery, 'SELECT NULL::tsquery, NULL::tsquery')",
        "set_config('work_mem', '8MB', false)",
        "current_setting('test.threshold')",
    ],
)
def test_a_replay_needs_no_result_of_the_constraint_of_a_domain(gateway_pair, call):
    execute_statements(
        gateway_pair.owner,
        "SET test.threshold = 0",
        f"CREATE DOMAIN amount AS int CHECK ({call} IS NOT NULL AND VALUE > 0)",
        f"ALTER DOMAIN amount ADD CONSTRAINT bounded CHECK ({call} IS NOT NULL AND VALUE < 9)",
        "CREATE TABLE orders (id int PRIMARY KEY, amounts int[], total int)",
        "INSERT INTO orders VALUES (1, NULL, 2)",
        "ALTER TABLE orders ALTER amounts SET DEFAULT '{1}'::amount[], "
        "ALTER amounts SET DEFAULT '{}'",
        "ALTER TABLE orders ALTER total TYPE amount",
    )
    session = gateway_pair.open_session(1)
    session.execute("SET test.threshold = 0")
    assert try_statement(session, "TABLE orders") == [(1, None, 2)]
    assert try_statement(session, "SELECT pg_typeof(total)::text FROM orders") == [("amount",)]
    assert try_statement(session, "INSERT INTO orders VALUES (2) RETURNING amounts") == [([],)]
    assert try_statement(session, "SELECT 0::amount") == "23514"
    assert try_statement(session, "SELECT 9::amount") == "23514"
    query = "SELECT bool_and(convalidated) FROM pg_constraint WHERE contypid = 'amount'::regtype"
    assert try_statement(session, query) == [(True,)]


@pytest.mark.parametrize(
    "call", ["set_config('test.owner', 'a', true)", "query_to_xml('SELECT', false, false, '')"]
)
def test_a_replay_evaluates_no_volatile_default(gateway_pair, call):
    execute_statements(
        gateway_pair.owner,
        "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)",
        f"ALTER TABLE orders ADD is_known bool NOT NULL DEFAULT ({call} IS NOT NULL), "
        "ADD IF NOT EXISTS id int DEFAULT 7, ADD size int DEFAULT 3",
    )
    session = gateway_pair.open_session(1)
    assert try_statement(session, "INSERT INTO orders DEFAULT VALUES") == "23502"
    session.execute("INSERT INTO orders VALUES (2)")
    assert try_statement(session, "TABLE orders ORDER BY 1") == [(1, True, 3), (2, True, 3)]


@pytest.mark.parametrize(
    "definition",
    [
        "LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('test.threshold'); END $$",
        "LANGUAGE sql AS $$ SELECT current_setting('test.threshold')::int $$",
        "SECURITY DEFINER RETURN current_setting('test.threshold')::int",
    ],
)
def test_folding_a_constraint_calls_no_function_in_the_replay(gateway_pair, definition):
    # The function fails in every process that lacks the setting.
    execute_statements(
        gateway_pair.owner,
        "SET test.threshold = 0",
        f"CREATE FUNCTION get_limit() RETURNS int IMMUTABLE {definition}",
        "CREATE TABLE orders (id int PRIMARY KEY, amount int CHECK (amount > get_limit()))",
        "ALTER TABLE orders ALTER amount SET NOT NULL",
    )
    session = gateway_pair.open_session(1)
    query = "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attnum = 2"
    assert try_statement(session, query) == [(True,)]
    session.execute("SET test.threshold = 5")
    assert try_statement(session, "INSERT INTO orders VALUES (1, 5)") == "23514"
    assert try_statement(session, "INSERT INTO orders VALUES (1, 6)") == "INSERT 0 1"


@pytest.mark.parametrize(
    "condition",
    ["id < 100 / coalesce(get_three(), 0)", "ARRAY[id] <> array_fill(0, ARRAY[get_three()])"],
)
@pytest.mark.parametrize(
    "change",
    [
        "ALTER amount SET NOT NULL",
        "ADD CONSTRAINT known NOT NULL amount",
        "ALTER amount SET NOT NULL, ALTER note TYPE varchar(3)",
        "ALTER amount SET NOT NULL, DROP CONSTRAINT bounded",
        "ALTER amount SET NOT NULL, VALIDATE CONSTRAINT bounded",
    ],
)
def test_a_replay_needs_no_result_of_a_function(gateway_pair, condition, change):
    execute_statements(
        gateway_pair.owner,
        "CREATE FUNCTION get_three() RETURNS int IMMUTABLE RETURN 3",
        "CREATE TABLE orders (id int PRIMARY KEY, amount int, note text)",
        f"ALTER TABLE orders ADD CONSTRAINT bounded CHECK ({condition})",
        f"ALTER TABLE orders {change}",
        "INSERT INTO orders VALUES (1, 2)",
    )
    session = gateway_pair.open_session(1)
    assert try_statement(session, "TABLE orders") == [(1, 2, None)]
    query = (
        "SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'orders'::regclass "
        "ORDER BY 1"
    )
    assert try_statement(session, query) == try_statement(gateway_pair.owner, query)


def test_a_session_outlives_a_view_that_hides_nothing(gateway_pair):
    gateway_pair.owner.execute("CREATE TABLE notes (id int PRIMARY KEY) WITH (tablets = 1)")
    session = gateway_pair.open_session(1)
    session.execute("CREATE TEMPORARY VIEW recent_notes AS TABLE notes")
    gateway_pair.owner.execute("DROP TABLE notes")
    assert try_statement(session, "TABLE recent_notes") == "42P01"


@pytest.mark.parametrize("behavior", ["RESTRICT", "CASCADE"])
@pytest.mark.parametrize(
    ("temporary_object", "statement"),
    [
        ("TABLE staging (id int, value state)", "DROP TYPE state"),
        ("TABLE staging (id int DEFAULT get_one())", "DROP FUNCTION get_one"),
        ("TABLE staging (id int CHECK (id > get_one()))", "DROP FUNCTION get_one"),
        ("VIEW staging AS TABLE notes", "ALTER TABLE notes DROP unused"),
        ("VIEW staging AS TABLE notes", "DROP TABLE notes"),
    ],
)
def test_only_cascade_changes_an_object_of_an_open_session(
    gateway_pair, temporary_object, statement, behavior
):
    gateway_pair.owner.execute("""
        CREATE TYPE state AS ENUM ('open'); CREATE FUNCTION get_one() RETURNS int RETURN 1;
        CREATE TABLE notes (id int PRIMARY KEY, unused text) WITH (tablets = 1);
        CREATE VIEW staging AS SELECT 1
    """)
    loader, unrelated = gateway_pair.open_session(1), gateway_pair.open_session(1)
    loader.execute(f"CREATE TEMPORARY {temporary_object}")
    unrelated.execute("CREATE TEMPORARY TABLE results AS SELECT 1")
    activity = f"SELECT FROM pg_stat_activity WHERE pid = {loader.info.backend_pid}"
    gateway_pair.owner.execute(f"{statement} {behavior}")
    assert try_statement(unrelated, "TABLE results") == [(1,)]
    if behavior == "CASCADE":
        assert try_statement(loader, "SELECT 1") == [(1,)]
    else:
        assert try_statement(loader, "SELECT 1") in ("57P01", "connection lost")
        wait_until(lambda: try_statement(unrelated, f"SELECT EXISTS ({activity})") == [(False,)])
