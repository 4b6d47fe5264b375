"""A role sees only those changes whose rows it could select at both timestamps."""

import pytest
from sql.historical_reads import create_objects, take_timestamp
from sql.statements import try_statement

ENABLE_POLICIES = "GRANT SELECT ON t, u TO {name}; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"


def read_changes(session, since, until, columns="NULL"):
    return try_statement(
        session,
        "SELECT change, (data).id, (data).cost"
        f" FROM nyala.read_changes(NULL::t, {since}, {until}, {columns}) ORDER BY 2",
    )


def test_each_returned_column_needs_the_select_privilege(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        session = gateway_pair.open_role_session(1)
        before_grant = take_timestamp(gateway_pair.owner)
        assert read_changes(session, 0, before_grant, "'{}'") == "42501"
        run_ddl("GRANT SELECT (id) ON t TO {name}")
        until = take_timestamp(session)
        assert read_changes(session, 0, until) == "42501"
        assert read_changes(session, 0, until, "'{id}'") == [("upsert", 1, None)]
        assert read_changes(session, 0, before_grant, "'{id}'") == "72000"
        assert read_changes(session, before_grant, until, "'{id}'") == "72000"


@pytest.mark.parametrize(
    "condition",
    [
        "cost < 22",
        "cost < 22 AND tableoid <> 0",
        "(to_jsonb(t) ->> 'cost')::int < 22",
        "cost < (SELECT max(cost) FROM u)",
        "EXISTS (SELECT FROM u WHERE u.cost > t.cost)",
    ],
)
def test_a_row_that_leaves_the_policy_is_a_deletion(gateway_pair, condition):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("ALTER TABLE t DROP price")
        run_ddl(f"{ENABLE_POLICIES} CREATE POLICY p ON t USING ({condition})")
        run_ddl("INSERT INTO t VALUES (2, 12), (3, 13), (4, 94), (5, 95), (6, 96), (7, NULL)")
        session = gateway_pair.open_role_session(1)
        since = take_timestamp(session)
        run_ddl("""
            UPDATE t SET cost = 0 WHERE id IN (1, 4); UPDATE t SET cost = 99 WHERE id IN (2, 5);
            DELETE FROM t WHERE id IN (3, 6, 7)
        """)
        until = take_timestamp(session)
        expected = [("upsert", 1, 0), ("delete", 2, 12), ("delete", 3, 13), ("upsert", 4, 0)]
        assert read_changes(session, since, until) == expected
        assert read_changes(session, since, until, "'{id}'") == [
            (change, key, None) for change, key, _ in expected
        ]
        assert len(read_changes(gateway_pair.owner, since, until)) == 7
        session.execute("SET row_security = off")
        assert read_changes(session, since, until) == "42501"


def test_a_later_policy_reveals_no_earlier_row(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(ENABLE_POLICIES)
        session = gateway_pair.open_role_session(1)
        since = take_timestamp(gateway_pair.owner)
        assert read_changes(session, 0, since) == []
        run_ddl("DELETE FROM t")
        run_ddl("CREATE POLICY p ON t USING (true)")
        assert read_changes(session, since, take_timestamp(session)) == "72000"


def test_consumers_need_the_maintain_privilege(gateway_pair):
    calls = ["create_consumer('t', 'c')", "open_change_batch('t', 'c')", "drop_consumer('t', 'c')"]
    with create_objects(gateway_pair) as run_ddl:
        session = gateway_pair.open_role_session(1)
        assert try_statement(session, "SELECT nyala.list_consumers('t')") == "42501"
        run_ddl("GRANT SELECT, INSERT, UPDATE, DELETE ON t TO {name}")
        for call in [*calls, "acknowledge_change_batch('t', 'c', 1)"]:
            assert try_statement(session, f"SELECT nyala.{call}") == "42501"
        run_ddl("GRANT MAINTAIN ON t TO {name}")
        for call in calls:
            assert try_statement(session, f"SELECT FROM nyala.{call}") != "42501"


@pytest.mark.parametrize(
    ("condition", "replacement"),
    [
        ("is_open()", "FUNCTION is_open() RETURNS bool STABLE RETURN true"),
        ("call_is_open()", "FUNCTION is_open() RETURNS bool STABLE RETURN true"),
        ("read_gate()", "VIEW gate AS SELECT true AS is_open"),
        ("(SELECT call_is_open())", "FUNCTION is_open() RETURNS bool STABLE RETURN true"),
        ("(TABLE gate)", "VIEW gate AS SELECT true AS is_open"),
    ],
)
def test_a_replaced_dependency_of_a_policy_reveals_no_earlier_row(
    gateway_pair, condition, replacement
):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""
            CREATE FUNCTION is_open() RETURNS bool STABLE RETURN false;
            CREATE FUNCTION call_is_open() RETURNS bool STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN is_open(); END';
            CREATE VIEW gate AS SELECT false AS is_open; GRANT SELECT ON gate TO PUBLIC;
            CREATE FUNCTION read_gate() RETURNS bool STABLE SECURITY DEFINER LANGUAGE sql
                AS 'TABLE gate';
            {ENABLE_POLICIES} CREATE POLICY p ON t USING ({condition})
        """)
        session = gateway_pair.open_role_session(1)
        since = take_timestamp(gateway_pair.owner)
        run_ddl("DELETE FROM t")
        run_ddl("CREATE VIEW unrelated AS SELECT")
        after_deletion = take_timestamp(gateway_pair.owner)
        assert read_changes(session, since, after_deletion) == []
        run_ddl(f"CREATE OR REPLACE {replacement}")
        until = take_timestamp(session)
        assert read_changes(session, since, until) == "72000"
        assert read_changes(session, 0, until) == []
        # An interval without changes evaluates no policy.
        assert read_changes(session, after_deletion, until) == "72000"
