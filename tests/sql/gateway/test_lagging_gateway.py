"""A gateway that has not applied committed DDL gives no answer that contradicts it."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement

SECRET = "confidential"


def read_copy_output(session, statement):
    """Returns the rows and the error of COPY as one string."""
    output = ""
    try:
        with session.cursor().copy(f"COPY ({statement}) TO STDOUT") as rows:
            for row in rows:
                output += bytes(row).decode()
    except psycopg.Error as error:
        output += str(error)
    return output


@pytest.mark.parametrize("keys", ["1", "1, 2, 3, 4, 5, 6, 7, 8"])
@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_blind_write_does_not_pair_old_names_with_new_rows(gateway_pair, keys, atomic_commit):
    owner, writer = gateway_pair.owner, gateway_pair.open_session(1)
    writer.execute(f"SET nyala.atomic_commit = {atomic_commit}")
    execute_statements(
        owner, "CREATE TABLE t (id int PRIMARY KEY, dollars int)", "INSERT INTO t VALUES (1, 1)"
    )
    with gateway_pair.pause_replay():
        migration = gateway_pair.start_call(
            owner.execute,
            "UPDATE t SET dollars = dollars * 100; ALTER TABLE t RENAME dollars TO cents",
        )
        wait_until(lambda: gateway_pair.read_column("t", 1) == [100])
        write = gateway_pair.start_statement(
            writer, f"UPDATE t SET dollars = dollars + 1 WHERE id IN ({keys})"
        )
    migration.result()
    assert write.result() in ("40001", "42703")
    assert try_statement(owner, "SELECT cents FROM t") == [(100,)]


@pytest.mark.parametrize("removal", ["DELETE FROM t", "TRUNCATE t"])
@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_revoked_role_cannot_write_after_the_rows_of_the_revocation(
    gateway_pair, removal, atomic_commit
):
    owner, writer = gateway_pair.owner, gateway_pair.open_role_session(1)
    writer.execute(f"SET nyala.atomic_commit = {atomic_commit}")
    owner.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        GRANT ALL ON t TO {gateway_pair.name}
    """)
    with gateway_pair.pause_replay():
        revocation = gateway_pair.start_call(
            owner.execute, f"REVOKE ALL ON t FROM {gateway_pair.name}; {removal}"
        )
        wait_until(lambda: not gateway_pair.read_column("t", 0))
        write = gateway_pair.start_statement(writer, "INSERT INTO t VALUES (1)")
    revocation.result()
    assert write.result() in ("40001", "42501")
    assert try_statement(owner, "TABLE t") == []


@pytest.mark.parametrize(
    "revocation",
    [
        "REVOKE SELECT ON t FROM {0}_readers",
        "REVOKE SELECT ON t FROM {0}_readers; TRUNCATE t",
        "REVOKE {0}_readers FROM {0}",
        "REVOKE USAGE ON SCHEMA {0} FROM {0}",
        "ALTER ROLE {0} NOBYPASSRLS",
    ],
)
def test_revoked_role_receives_no_row_of_the_revocation(gateway_pair, revocation):
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, note text); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE ROLE {role}_readers ROLE {role}; GRANT SELECT ON t TO {role}_readers;
        ALTER ROLE {role} BYPASSRLS
    """)
    queries = [
        "SELECT note FROM t",
        "SELECT note::int FROM t",
        "SELECT 'header' UNION ALL SELECT note FROM t",
    ]
    readers = {query: gateway_pair.open_role_session(1) for query in queries}
    with gateway_pair.pause_replay():
        change = gateway_pair.start_call(
            owner.execute, f"{revocation.format(role)}; INSERT INTO t VALUES (1, '{SECRET}')"
        )
        wait_until(lambda: gateway_pair.read_column("t", 0))
        outputs = [
            gateway_pair.start_call(read_copy_output, reader, query)
            for query, reader in readers.items()
        ]
    change.result()
    assert [output.result() for output in outputs if SECRET in output.result()] == []


def test_replaced_function_is_not_paired_with_reloaded_rows(gateway_pair):
    owner, reader = gateway_pair.owner, gateway_pair.open_session(1)
    reload = """
        CREATE OR REPLACE FUNCTION get_version() RETURNS int STABLE RETURN {0};
        TRUNCATE t; INSERT INTO t VALUES ({0})
    """
    execute_statements(owner, "CREATE TABLE t (id int PRIMARY KEY)", reload.format(1))
    with gateway_pair.pause_replay():
        gateway_pair.start_call(owner.execute, reload.format(2))
        wait_until(lambda: gateway_pair.read_column("t", 0) == [2])
        query = gateway_pair.start_statement(reader, "SELECT get_version(), id FROM t")
    assert query.result() in ("40001", [(2, 2)])


INNER = "CREATE OR REPLACE FUNCTION get_inner() RETURNS int IMMUTABLE RETURN {0}"
OUTER = """
    CREATE FUNCTION get_outer() RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN get_inner(); END'
"""
READER = """
    REVOKE ALL ON t FROM {role};
    CREATE PROCEDURE read_value(OUT result int) SECURITY DEFINER LANGUAGE plpgsql
        AS 'BEGIN SELECT value INTO result FROM t; END';
    REVOKE ALL ON PROCEDURE read_value FROM PUBLIC;
    CREATE ROLE {role}_callers ROLE {role}; GRANT ALL ON PROCEDURE read_value TO {role}_callers
"""
WRITER = "CREATE OR REPLACE PROCEDURE add_row() LANGUAGE sql AS 'INSERT INTO t VALUES ({0}, 0)'"
# The setup, the DDL, the statement, and its outcome after the DDL.
INDIRECT_CALLS = {
    "constant": ("", INNER.format(2), "SELECT value, get_inner() FROM t", [(2, 2)]),
    "nested": (OUTER, INNER.format(2), "SELECT value FROM t WHERE value = get_outer()", [(2,)]),
    "check": (
        "ALTER TABLE t ADD CHECK (id = 1 OR value = get_inner()) NOT VALID",
        INNER.format(2),
        "INSERT INTO t VALUES (2, 1)",
        "23514",
    ),
    "procedure": (WRITER.format(2), WRITER.format(1), "CALL add_row()", "23505"),
    "privilege": (
        READER,
        "REVOKE ALL ON PROCEDURE read_value FROM {role}_callers",
        "CALL read_value(NULL)",
        "42501",
    ),
    "membership": (READER, "REVOKE {role}_callers FROM {role}", "CALL read_value(NULL)", "42501"),
}


@pytest.mark.parametrize("name", INDIRECT_CALLS)
def test_function_outside_the_plan_is_not_paired_with_new_rows(gateway_pair, name):
    setup, ddl, statement, expected = INDIRECT_CALLS[name]
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1); GRANT ALL ON t TO {role};
        INSERT INTO t VALUES (1, 1); {INNER.format(1)}; {setup.format(role=role)}
    """)
    session = gateway_pair.open_role_session(1)
    with gateway_pair.pause_replay():
        gateway_pair.start_call(owner.execute, f"UPDATE t SET value = 2; {ddl.format(role=role)}")
        wait_until(lambda: gateway_pair.read_column("t", 1) == [2])
        outcome = gateway_pair.start_statement(session, statement)
    assert outcome.result() in ("40001", expected)


def test_ddl_with_writes_fails_no_transaction_that_it_does_not_affect(gateway_pair):
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(
        f"CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1); GRANT ALL ON t TO {role}"
    )
    sessions = [gateway_pair.open_role_session(index) for index in range(2)]
    for index, session in enumerate(sessions):
        session.execute(f"BEGIN; DECLARE rows CURSOR FOR TABLE t; INSERT INTO t VALUES ({index})")
    owner.execute(f"""
        CREATE ROLE {role}_group ROLE {role}; GRANT SELECT ON t TO {role}_group;
        CREATE FUNCTION get_one() RETURNS int RETURN 1; INSERT INTO t VALUES (10)
    """)
    for session in sessions:
        assert try_statement(session, "FETCH ALL rows") == []
        assert try_statement(session, "SELECT max(id) FROM t") == [(10,)]
        assert try_statement(session, "COMMIT") == "COMMIT"
    assert gateway_pair.read_column("t", 0) == [0, 1, 10]


@pytest.mark.parametrize("source", ["invoker_view", "list_ids()"])
def test_new_membership_fails_no_query_that_needs_no_schema_privilege(gateway_pair, source):
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(f"""
        CREATE SCHEMA {role}_private; CREATE TABLE {role}_private.t (id int PRIMARY KEY);
        CREATE VIEW invoker_view WITH (security_invoker) AS TABLE {role}_private.t;
        CREATE FUNCTION list_ids() RETURNS SETOF int STABLE
            BEGIN ATOMIC SELECT id FROM {role}_private.t; END;
        CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1);
        GRANT ALL ON t, invoker_view, {role}_private.t TO {role};
        INSERT INTO {role}_private.t VALUES (1)
    """)
    session = gateway_pair.open_role_session(1)
    session.execute(f"BEGIN; INSERT INTO t SELECT * FROM {source}")
    owner.execute(f"CREATE ROLE {role}_group ROLE {role}; INSERT INTO t VALUES (10)")
    assert try_statement(session, "COMMIT") == "COMMIT"
    owner.execute(f"DROP SCHEMA {role}_private CASCADE")


def test_commit_per_row_repeats_only_the_rejected_rows(gateway_pair):
    owner, writer = gateway_pair.owner, gateway_pair.open_session(0)
    owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int);
        INSERT INTO t SELECT generate_series(1, 100), 0
    """)
    writer.execute("SET nyala.atomic_commit = off")
    # The gateway of the DDL applies it only after the other one has.
    with gateway_pair.pause_replay():
        gateway_pair.start_call(
            owner.execute, "CREATE VIEW report AS SELECT; INSERT INTO t VALUES (0, 1)"
        )
        wait_until(lambda: 0 in gateway_pair.read_column("t", 0))
        write = gateway_pair.start_statement(
            writer,
            "INSERT INTO t SELECT generate_series(1, 100), 0"
            " ON CONFLICT (id) DO UPDATE SET value = t.value + 1",
        )
    assert write.result() == "INSERT 0 100"
    assert gateway_pair.read_column("t", 1) == [1] * 101


def test_a_cancelled_commit_per_row_reports_its_applied_rows(gateway_pair):
    owner, writer = gateway_pair.owner, gateway_pair.open_session(1)
    owner.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)")
    writer.execute("SET nyala.atomic_commit = off")
    writer.execute("BEGIN; INSERT INTO u VALUES (1); INSERT INTO t VALUES (1)")
    with gateway_pair.pause_replay():
        migration = gateway_pair.start_call(
            owner.execute, "CREATE VIEW report AS SELECT; INSERT INTO t VALUES (0)"
        )
        wait_until(lambda: gateway_pair.read_column("t", 0))
        # The row of t is rejected, and then waits for the replay.
        commit = gateway_pair.start_statement(writer, "COMMIT")
        wait_until(lambda: commit.done() or gateway_pair.read_column("u", 0))
        writer.cancel_safe()
        outcome = commit.result()
    migration.result()
    assert (outcome == "40003") == (gateway_pair.read_column("u", 0) == [1]), outcome


def test_grant_is_not_visible_before_its_truncation(gateway_pair):
    def read_until_granted(session, table_name):
        while (rows := try_statement(session, f"SELECT id FROM {table_name} WHERE id = 1")) in (
            "42501",
            "40001",
        ):
            pass
        return rows

    owner, sessions = gateway_pair.owner, [gateway_pair.open_role_session(1) for _ in range(3)]
    with ThreadPoolExecutor() as executor:
        for name in (f"t{index}" for index in range(12)):
            owner.execute(f"CREATE TABLE {name} (id int PRIMARY KEY) WITH (tablets = 2)")
            owner.execute(f"INSERT INTO {name} SELECT generate_series(1, 10)")
            reads = [executor.submit(read_until_granted, session, name) for session in sessions]
            owner.execute(f"TRUNCATE {name}; GRANT SELECT ON {name} TO {gateway_pair.name}")
            assert [read.result() for read in reads] == [[]] * len(sessions)


def test_statement_without_effect_waits_for_earlier_ddl(gateway_pair):
    owner, reader = gateway_pair.owner, gateway_pair.open_role_session(1)
    statement = "DROP POLICY IF EXISTS all_rows ON t"
    owner.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        GRANT SELECT ON t TO {gateway_pair.name};
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY all_rows ON t USING (true);
        CREATE TABLE migrations (id int PRIMARY KEY)
    """)
    with gateway_pair.pause_replay():
        first_attempt = gateway_pair.start_statement(
            owner, f"{statement}; INSERT INTO migrations VALUES (1)"
        )
        wait_until(lambda: gateway_pair.read_column("migrations", 0))
        owner.cancel()
        first_attempt.result()
        gateway_pair.open_session(0).execute(statement)
        assert try_statement(reader, "TABLE t") == "40001"


@pytest.mark.parametrize(
    ("restart_statement", "reserved_value"),
    [
        ("SELECT setval('numbers', 100)", 100),
        ("SELECT setval('numbers', 100); SELECT nextval('numbers')", 1100),
    ],
)
def test_restarted_sequence_waits_for_the_previous_counter(
    create_cluster, restart_statement, reserved_value
):
    cluster = create_cluster(masters=1, tservers=1, gateways=3)
    first, second, third = (cluster.open_connection(f"gateway-{index}") for index in range(3))
    first.execute("CREATE SEQUENCE numbers")
    second.execute("BEGIN; SELECT nextval('numbers')")
    with ThreadPoolExecutor() as executor:
        # Unlike that of setval, the replay of ALTER SEQUENCE waits for the open transaction.
        restart = executor.submit(
            first.execute, f"ALTER SEQUENCE numbers RESTART; {restart_statement}"
        )
        query = "SELECT pg_sequence_last_value('numbers')"
        wait_until(lambda: try_statement(third, query) == [(reserved_value,)])
        assert try_statement(third, "SELECT nextval('numbers')") == [(reserved_value + 1,)]
        assert (
            try_statement(second, "SELECT max(nextval('numbers')) FROM generate_series(1, 1500)")
            == "40001"
        )
        restart.result()


def test_evicted_gateway_reports_no_error_of_its_older_catalog(gateway_pair):
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, driver text NOT NULL,
                        speed int CONSTRAINT max_speed CHECK (speed < 100));
        CREATE TABLE granted_table (id int PRIMARY KEY); GRANT ALL ON t TO {role}
    """)
    sqlstates = {
        "SELECT * FROM new_table": "42P01",
        "SELECT new_column FROM t": "42703",
        "SELECT * FROM granted_table": "42501",
        "INSERT INTO t (id, speed, driver) VALUES (1, 200, 'a')": "23514",
        "INSERT INTO t (id, speed, driver) VALUES (2, 50, NULL)": "23502",
    }
    session = gateway_pair.open_role_session(1)
    assert {statement: try_statement(session, statement) for statement in sqlstates} == sqlstates
    with gateway_pair.pause_replay():
        owner.execute(f"""
            CREATE TABLE new_table (id int PRIMARY KEY);
            GRANT SELECT ON granted_table, new_table TO {role};
            ALTER TABLE t ADD new_column int, DROP CONSTRAINT max_speed, ALTER driver DROP NOT NULL;
            ALTER ROLE {role} PASSWORD 'new'
        """)
        assert {try_statement(session, statement) for statement in sqlstates} == {"40001"}
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.execute("SELECT * FROM new_table WHERE id = %s", [1])
        with pytest.raises(psycopg.OperationalError, match="has applied all DDL"):
            gateway_pair.open_session(1, user=role, password="new")
    wait_until(lambda: try_statement(session, "TABLE new_table") == [])
