"""A role sees only those changes whose rows it could select at both timestamps."""

import itertools
import random

import pytest
from cluster_control import wait_until
from sql.historical_reads import create_objects, read_with_setting, take_timestamp
from sql.statements import try_statement

ENABLE_POLICIES = "GRANT SELECT ON t, u TO {name}; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"
FUTURE_DOMAIN = "CREATE DOMAIN future AS int CHECK (to_timestamp(VALUE) > now())"


def read_changes(session, since, until, columns="NULL"):
    return try_statement(
        session,
        "SELECT change, (data).id, (data).cost"
        f" FROM nyala.read_changes(NULL::t, {since}, {until}, {columns}) ORDER BY 2",
    )


def get_seconds(timestamp):
    return (timestamp >> 10) / 1e6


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


MEMBER_FUNCTION = "CREATE FUNCTION is_member(int) RETURNS bool STABLE"
PRICE_FUNCTION = "CREATE FUNCTION list_prices() RETURNS int[]"
MEMBERSHIP_POLICIES = {
    "subquery": ("", "price IN (SELECT price FROM u)"),
    "view": (
        "CREATE VIEW v AS TABLE u; GRANT SELECT ON v TO PUBLIC",
        "price IN (SELECT price FROM v)",
    ),
    "parsed body": (f"{MEMBER_FUNCTION} RETURN $1 IN (SELECT price FROM u)", "is_member(price)"),
    "definer": (
        f"{MEMBER_FUNCTION} SECURITY DEFINER LANGUAGE plpgsql"
        " AS 'BEGIN RETURN $1 IN (SELECT price FROM U); END'",
        "is_member(price)",
    ),
    "default argument": (
        f"{PRICE_FUNCTION} STABLE RETURN ARRAY(SELECT price FROM u); CREATE FUNCTION"
        " is_member(int, int[] = list_prices()) RETURNS bool STABLE RETURN $1 = ANY ($2)",
        "is_member(price)",
    ),
    "immutable": (
        f"{PRICE_FUNCTION} IMMUTABLE LANGUAGE sql AS 'SELECT ARRAY(SELECT price FROM u)'",
        "price = ANY (list_prices())",
    ),
    "immutable in a cached plan": (
        f"{PRICE_FUNCTION} IMMUTABLE LANGUAGE sql AS 'SELECT ARRAY(SELECT price FROM u)';"
        f" {MEMBER_FUNCTION} LANGUAGE plpgsql AS 'BEGIN RETURN $1 = ANY (list_prices()); END'",
        "is_member(price)",
    ),
    **{
        kind: (
            f"CREATE VIEW {name} AS TABLE u; GRANT SELECT ON {name} TO PUBLIC;"
            f" {MEMBER_FUNCTION} LANGUAGE sql AS 'SELECT $1 IN (SELECT price FROM {name})'",
            "is_member(price)",
        )
        for kind, name in [("long name", "v" * 70), ("quote", '"a""b"'), ("escape", r'U&"\0076"')]
    },
    "dynamic SQL": (
        f"""{MEMBER_FUNCTION} LANGUAGE plpgsql AS $$ DECLARE prices int[]; BEGIN
            EXECUTE 'SELECT array_agg(price) FROM ' || chr(117) INTO prices;
            RETURN $1 = ANY (prices); END $$""",
        "is_member(price)",
    ),
}


def create_membership_policy(run_ddl, policy="subquery"):
    """A row of t is visible while a row of u has its price."""
    setup, condition = MEMBERSHIP_POLICIES[policy]
    run_ddl(f"{setup}; {ENABLE_POLICIES} CREATE POLICY p ON t USING ({condition})")


@pytest.mark.parametrize("policy", MEMBERSHIP_POLICIES)
@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_changes_turn_the_visible_rows_of_since_into_those_of_until(gateway_pair, policy, key):
    generator = random.Random(1)
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"DROP TABLE t; CREATE TABLE t (id int {key}, price int, cost int)")
        create_membership_policy(run_ddl, policy)
        session = gateway_pair.open_role_session(1)
        states = [(0, set())]
        for step in range(1, 8):
            if step % 3:
                prices = generator.sample(range(4), 2)
                run_ddl(f"DELETE FROM u; INSERT INTO u SELECT p, p FROM unnest(ARRAY{prices}) p")
            run_ddl(f"""
                INSERT INTO t SELECT 10 * {step} + n, n % 4, 0 FROM generate_series(0, 7) n;
                UPDATE t SET price = (price + id) % 4, cost = {step} WHERE id % 5 = {step % 5};
                DELETE FROM t WHERE id % 9 = {step}
            """)
            session.execute("DISCARD PLANS")
            rows = set(session.execute("SELECT id, cost FROM t"))
            states.append((take_timestamp(session), rows))
        for (since, old_rows), (until, new_rows) in itertools.combinations(states, 2):
            changes = read_changes(session, since, until)
            added = [row[1:] for row in changes if row[0] == "upsert"]
            removed = [row[1:] for row in changes if row[0] != "upsert"]
            expected_removed = old_rows - new_rows
            if key:
                expected_removed = {row for row in old_rows if row[0] not in dict(new_rows)}
            assert (added, removed) == (sorted(new_rows - old_rows), sorted(expected_removed))


@pytest.mark.parametrize("policy", MEMBERSHIP_POLICIES)
def test_the_snapshot_of_a_removed_member_reveals_no_later_row(gateway_pair, policy):
    with create_objects(gateway_pair) as run_ddl:
        create_membership_policy(run_ddl, policy)
        run_ddl("UPDATE u SET price = 111")
        transaction, chooser = (gateway_pair.open_role_session(1) for _ in range(2))
        with transaction:
            transaction.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            since = take_timestamp(transaction)
            run_ddl("DELETE FROM u")
            run_ddl("UPDATE t SET cost = 12")
            until = take_timestamp(chooser)
            chooser.execute(f"SET nyala.snapshot_timestamp = {since}")
            for session in (transaction, chooser):
                assert read_changes(session, 0, until) == []
                assert read_changes(session, since, until) == [("delete", 1, 11)]


def test_a_changed_catalog_row_of_a_policy_reveals_no_earlier_row(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""{ENABLE_POLICIES} CREATE POLICY p ON t
            USING ((SELECT rolcreaterole FROM pg_roles WHERE rolname = current_user))""")
        session = gateway_pair.open_role_session(1)
        timestamp = take_timestamp(session)
        assert read_changes(session, 0, timestamp) == []
        run_ddl("ALTER ROLE {name} CREATEROLE")
        assert read_changes(session, 0, timestamp) == "72000"


def test_a_policy_backdates_no_function_of_a_more_privileged_role(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        create_membership_policy(run_ddl, "definer")
        run_ddl("ALTER TABLE t OWNER TO {other}")
        run_ddl("UPDATE u SET price = 111")
        session = gateway_pair.open_role_session(1)
        timestamp = take_timestamp(session)
        assert read_changes(session, 0, timestamp) == [("upsert", 1, 11)]
        run_ddl("DELETE FROM u")
        assert read_changes(session, 0, timestamp) == "42501"


def test_a_batch_retains_the_history_of_the_policy_tables(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        create_membership_policy(run_ddl)
        run_ddl("GRANT MAINTAIN ON t TO {name}; ALTER TABLE u SET (history_window = '3s')")
        session = gateway_pair.open_role_session(1)
        session.execute("SELECT nyala.create_consumer('t', 'c')")
        open_batch = "SELECT * FROM nyala.open_change_batch('t', 'c')"
        _, position = session.execute(open_batch).fetchone()
        session.execute(f"SELECT nyala.acknowledge_change_batch('t', 'c', {position})")
        run_ddl("UPDATE u SET price = 111")

        def has_expired(timestamp):
            run_ddl("UPDATE u SET cost = cost + 1")
            return read_with_setting(gateway_pair.owner, timestamp, "TABLE u") == "72000"

        unleased_timestamp = take_timestamp(session)
        wait_until(lambda: has_expired(unleased_timestamp))
        since, until = session.execute(open_batch).fetchone()
        assert read_changes(session, since, until) == [("upsert", 1, 11)]
        assert read_changes(session, unleased_timestamp, until) == "72000"
        session.execute("SELECT nyala.drop_consumer('t', 'c')")
        wait_until(lambda: has_expired(position))


@pytest.mark.parametrize("policy", ["subquery", "parsed body", "dynamic SQL"])
def test_an_uncommitted_member_reads_no_earlier_row(gateway_pair, policy):
    with create_objects(gateway_pair) as run_ddl:
        create_membership_policy(run_ddl, policy)
        run_ddl("""
            CREATE TABLE copy (id int); CREATE TABLE notes AS TABLE t;
            CREATE VIEW joined AS SELECT notes.id FROM notes JOIN u USING (price);
            GRANT ALL ON u, copy, joined TO {name}
        """)
        session = gateway_pair.open_role_session(1)
        timestamp = take_timestamp(session)
        run_ddl("DELETE FROM t; DELETE FROM notes")
        for write, expected in [
            ("UPDATE u SET price = 111", "72000"),
            ("INSERT INTO copy VALUES (1)", []),
        ]:
            for query in ["TABLE t", "TABLE joined"]:
                session.execute(f"BEGIN; {write}")
                assert read_changes(session, 0, timestamp) == []
                session.execute(f"SET LOCAL nyala.snapshot_timestamp = {timestamp}")
                assert try_statement(session, query) == expected
                session.pgconn.exec_(b"ROLLBACK")


def test_no_plan_keeps_the_membership_of_a_change_scan(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        create_membership_policy(run_ddl, "immutable in a cached plan")
        run_ddl("UPDATE u SET price = 111")
        session = gateway_pair.open_role_session(1)
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl("DELETE FROM u")
        assert read_changes(session, 0, timestamp) == [("upsert", 1, 11)]
        assert try_statement(session, "TABLE t") == []


def test_a_renamed_value_that_a_function_compares_fails_the_scan(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""
            CREATE TYPE state AS ENUM ('open'); ALTER TABLE u ADD state state DEFAULT 'open';
            {MEMBER_FUNCTION} LANGUAGE plpgsql
                AS $$BEGIN RETURN 'open' IN (SELECT state::text FROM u); END$$;
            {ENABLE_POLICIES} CREATE POLICY p ON t USING (is_member(price))
        """)
        session = gateway_pair.open_role_session(1)
        since = take_timestamp(session)
        run_ddl("COMMENT ON TABLE u IS 'unrelated'")
        assert read_changes(session, since, take_timestamp(session)) == []
        run_ddl("ALTER TYPE state RENAME VALUE 'open' TO 'closed'")
        assert read_changes(session, since, take_timestamp(session)) == "72000"


def test_unrelated_ddl_runs_no_policy_for_unchanged_rows(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""
            {MEMBER_FUNCTION} LANGUAGE plpgsql
                AS $$BEGIN RAISE NOTICE 'called'; RETURN $1 IN (SELECT price FROM u); END$$;
            {ENABLE_POLICIES} CREATE POLICY p ON t USING (is_member(price))
        """)
        session = gateway_pair.open_role_session(1)
        notices = []
        session.add_notice_handler(notices.append)
        since = take_timestamp(gateway_pair.owner)
        for statement in [
            "CREATE TABLE other (id int); GRANT SELECT ON other TO {name}",
            "ALTER TABLE other RENAME TO renamed; CREATE VIEW shown AS SELECT 1",
            "DROP TABLE renamed; GRANT INSERT ON u TO {name}",
            "CREATE ROLE {name}_third",
            "DROP ROLE {name}_third",
        ]:
            run_ddl(statement)
            assert read_changes(session, since, take_timestamp(gateway_pair.owner)) == []
            assert not notices, statement


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE u RENAME price TO other; ALTER TABLE u RENAME cost TO price",
        "ALTER TABLE u DROP price; ALTER TABLE u ADD price int",
        "ALTER TABLE u RENAME TO other; ALTER TABLE spare RENAME TO u",
        "REVOKE SELECT ON u FROM {name}",
        "DROP TABLE u",
    ],
)
def test_ddl_on_the_table_of_a_function_fails_an_empty_scan(gateway_pair, statement):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""
            CREATE TABLE spare (price int); GRANT SELECT ON spare TO PUBLIC;
            {MEMBER_FUNCTION} LANGUAGE plpgsql AS 'BEGIN RETURN $1 IN (SELECT price FROM u); END';
            {ENABLE_POLICIES} CREATE POLICY p ON t USING (is_member(price))
        """)
        session = gateway_pair.open_role_session(1)
        since = take_timestamp(session)
        run_ddl(statement)
        until = take_timestamp(gateway_pair.owner)
        assert read_changes(session, since, until) in ("72000", "42501", "42P01")


def test_a_reloaded_membership_table_reveals_no_earlier_change(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        create_membership_policy(run_ddl)
        run_ddl("GRANT ALL ON u TO {name}")
        session = gateway_pair.open_role_session(1)
        timestamp = take_timestamp(session)
        run_ddl("DELETE FROM t")
        session.execute("BEGIN; TRUNCATE u; INSERT INTO u VALUES (1, 111)")
        assert read_changes(session, 0, timestamp) == "72000"
        session.close()


@pytest.mark.parametrize(
    ("setup", "condition"),
    [
        ("", "to_timestamp(price) > now()"),
        ("", "to_timestamp(price) > clock_timestamp()"),
        ("", "to_timestamp(price) > 'now'::text::timestamptz"),
        (
            "CREATE FUNCTION is_future(int, timestamptz = now()) RETURNS bool"
            " RETURN to_timestamp($1) > $2",
            "is_future(price)",
        ),
        ("", "to_timestamp(price) > (SELECT current_timestamp)"),
        ("", "to_timestamp(price) > left('now', id + 3)::timestamptz"),
        ("", "to_timestamp(price) <@ left('[now,)', id + 6)::tstzrange"),
        (FUTURE_DOMAIN, "pg_input_is_valid(price::text, '{name}.future')"),
        (
            f"{FUTURE_DOMAIN}; CREATE FUNCTION is_future(int) RETURNS bool LANGUAGE plpgsql AS"
            " 'BEGIN RETURN $1::future > 0; EXCEPTION WHEN check_violation THEN RETURN false; END'",
            "is_future(price)",
        ),
        (
            "CREATE FUNCTION is_after(int, text) RETURNS bool LANGUAGE plpgsql"
            " AS 'BEGIN RETURN to_timestamp($1) > $2::timestamptz; END'",
            "is_after(price, 'now')",
        ),
        (
            "CREATE FUNCTION is_future(int) RETURNS bool LANGUAGE plpgsql"
            " AS 'BEGIN RETURN to_timestamp($1) > CURRENT_TIMESTAMP; END'",
            "is_future(price)",
        ),
        *(
            (f"CREATE FUNCTION is_future(int) RETURNS bool {body}", "is_future(price)")
            for body in [
                "RETURN to_timestamp($1) > clock_timestamp()",
                "LANGUAGE sql AS 'SELECT to_timestamp($1) > statement_timestamp()'",
                "LANGUAGE plpgsql AS 'BEGIN RETURN to_timestamp($1) > clock_timestamp(); END'",
            ]
        ),
    ],
)
def test_the_clock_hides_and_shows_rows(gateway_pair, setup, condition):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"{setup}; {ENABLE_POLICIES} CREATE POLICY p ON t USING ((id = 1) = ({condition}))")
        session = gateway_pair.open_role_session(1)
        while True:
            (deadline,) = session.execute("SELECT extract(epoch FROM now())::int + 2").fetchone()
            run_ddl(f"DELETE FROM t; INSERT INTO t VALUES (1, {deadline}, 0), (2, {deadline}, 0)")
            since = take_timestamp(session)
            if get_seconds(since) < deadline:
                break
        wait_until(lambda: get_seconds(take_timestamp(session)) > deadline + 0.2)
        until = take_timestamp(session)
        with session.transaction():
            start_time = session.execute("SELECT now()").fetchone()
            assert read_changes(session, 0, since) == [("upsert", 1, 0)]
            assert read_changes(session, since, until) == [("delete", 1, 0), ("upsert", 2, 0)]
            assert session.execute("SELECT now()").fetchone() == start_time


def test_a_policy_changes_no_clock_outside_the_scan(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""
            CREATE FUNCTION has_one_clock() RETURNS bool LANGUAGE plpgsql
                AS 'BEGIN RETURN clock_timestamp() = now(); END';
            {ENABLE_POLICIES} CREATE POLICY p ON t USING (has_one_clock())
        """)
        session = gateway_pair.open_role_session(1)
        with session.transaction():
            assert read_changes(session, 0, take_timestamp(session)) == [("upsert", 1, 11)]
            assert try_statement(session, "SELECT has_one_clock()") == [(False,)]
        for call in ["timeofday()", "uuidv7()", "uuidv7('1 day')"]:
            run_ddl(f"ALTER POLICY p ON t USING ({call}::text <> '')")
            assert read_changes(session, 0, take_timestamp(session)) == "0A000"


def test_a_table_that_no_policy_of_the_role_reads_fails_no_scan(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""
            CREATE TABLE others (id int); CREATE TABLE result (id int);
            {MEMBER_FUNCTION} SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE result bool; BEGIN
                -- Execute it once per row.
                result := $1 IN (SELECT price FROM u); RETURN result; END $$;
            {ENABLE_POLICIES} CREATE POLICY p ON t USING (is_member(price));
            CREATE POLICY q ON t TO {{other}} USING (id IN (TABLE others));
            ALTER TABLE t OWNER TO {{other}}
        """)
        run_ddl("UPDATE u SET price = 111")
        session = gateway_pair.open_role_session(1)
        since = take_timestamp(session)
        run_ddl("TRUNCATE others, result")
        run_ddl("UPDATE t SET cost = 12")
        assert read_changes(session, since, take_timestamp(session)) == [("upsert", 1, 12)]
