"""A transaction takes its locks on the other gateways, whose writers then wait as in PostgreSQL."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import psycopg
import pytest
from cluster_control import wait_until
from sql.ddl.test_waiting_writers import PAUSE, run_writer
from sql.statements import execute_statements, try_statement

SWITCH = "CREATE OR REPLACE VIEW v AS TABLE other"
WORKER_QUERY = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int, spare int) WITH (tablets = 1);
        CREATE TABLE other (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE VIEW v AS TABLE t
    """)
    return gateway_pair.owner


def start_blocked_write(gateway_pair, statement, writer=None):
    """Returns the future of a statement on gateway-1, once that waits for a lock."""
    writer, observer = writer or gateway_pair.open_session(1), gateway_pair.open_session(1)
    query = f"SELECT FROM unnest(pg_blocking_pids({writer.info.backend_pid}))"
    write = gateway_pair.start_statement(writer, statement)
    wait_until(lambda: write.done() or observer.execute(query).fetchall())
    assert not write.done()
    return write


def keep_active(gateway_pair, session):
    return run_writer(gateway_pair, lambda _: session.execute(PAUSE))


@pytest.mark.parametrize(
    ("ending", "table"), [("COMMIT", "other"), ("ROLLBACK", "t"), ("ROLLBACK TO s; COMMIT", "t")]
)
def test_writer_waits_and_resolves_the_view_again(gateway_pair, owner, ending, table):
    owner.execute(f"BEGIN; SAVEPOINT s; {SWITCH}")
    with keep_active(gateway_pair, owner):
        write = start_blocked_write(gateway_pair, "INSERT INTO v VALUES (1)")
        bystander = gateway_pair.open_session(1)
        bystander.execute("SET lock_timeout = '30s'; INSERT INTO t VALUES (2); TABLE v")
    owner.execute(ending)
    assert write.result() == "INSERT 0 1"
    assert try_statement(owner, f"SELECT id FROM {table} WHERE id = 1") == [(1,)]


def test_partial_backfill_keeps_a_write_through_the_dropped_view(gateway_pair, owner):
    owner.execute("INSERT INTO t VALUES (0, 0)")
    owner.execute("BEGIN; DROP VIEW v; CREATE VIEW unrelated AS SELECT")
    with keep_active(gateway_pair, owner):
        write = start_blocked_write(gateway_pair, "INSERT INTO v (id, value) VALUES (1, 7)")
    owner.execute("""UPDATE t SET spare = value WHERE value = 0;
        CREATE VIEW v AS SELECT id, spare AS value FROM t; COMMIT""")
    assert write.result() == "INSERT 0 1"
    assert try_statement(owner, "SELECT value FROM v WHERE id = 1") == [(7,)]


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("DROP VIEW v", "CREATE TABLE v (id int REFERENCES other NOT ENFORCED)"),
        ("DROP VIEW v; CREATE VIEW unrelated AS SELECT", "CREATE VIEW v AS TABLE other"),
        (SWITCH, "TRUNCATE t"),
    ],
)
def test_direct_writer_neither_waits_nor_conflicts(
    gateway_pair, owner, before, after, gateway_index
):
    owner.execute(f"BEGIN; {before}")
    with keep_active(gateway_pair, owner):
        writer = gateway_pair.open_session(gateway_index)
        writer.execute("SET lock_timeout = '30s'; INSERT INTO t VALUES (1)")
    owner.execute(after)
    assert try_statement(owner, "COMMIT") == "COMMIT"


def test_lock_waits_for_an_open_writer_until_lock_timeout(gateway_pair, owner):
    writer = gateway_pair.open_session(1)
    writer.execute("BEGIN; INSERT INTO v VALUES (1)")
    assert try_statement(owner, f"BEGIN; SET LOCAL lock_timeout = '300ms'; {SWITCH}") == "55P03"
    owner.execute("ROLLBACK")
    switch = gateway_pair.start_statement(owner, f"BEGIN; {SWITCH}; INSERT INTO other TABLE t")
    write_outcome = try_statement(writer, "COMMIT")
    assert switch.result() == "BEGIN"
    owner.execute("COMMIT")
    # The writer is ended after 3 s.
    assert try_statement(owner, "SELECT id FROM v") == ([(1,)] if write_outcome == "COMMIT" else [])


def test_lock_of_a_closed_session_ends(gateway_pair, owner):
    owner = gateway_pair.open_session(0)
    owner.execute(f"BEGIN; {SWITCH}")
    with keep_active(gateway_pair, owner):
        write = start_blocked_write(gateway_pair, "INSERT INTO v VALUES (1)")
    owner.close()
    assert write.result() == "INSERT 0 1"


def test_replay_that_yields_to_a_deadlock_keeps_the_lock(gateway_pair, owner):
    """The replay waits for the writer's read of the view, and the writer for the lock."""
    writer = gateway_pair.open_session(1)
    writer.execute("SET deadlock_timeout = '1min'; BEGIN; TABLE v")
    owner.execute(f"BEGIN; {SWITCH}")
    with keep_active(gateway_pair, owner):
        write = start_blocked_write(gateway_pair, "INSERT INTO v VALUES (1); COMMIT", writer)
    owner.execute("COMMIT")
    assert write.result() in ["40001", "40P01", "connection lost"]
    assert try_statement(owner, "TABLE t") == []


def test_evicted_gateway_serves_again_only_with_the_lock(gateway_pair, owner):
    writer = gateway_pair.open_session(1)
    writer.execute("SET lock_timeout = '300ms'")
    with gateway_pair.pause_replay():
        owner.execute(f"BEGIN; {SWITCH}")
        with keep_active(gateway_pair, owner):
            assert try_statement(writer, "INSERT INTO v VALUES (0)") == "40001"
    with keep_active(gateway_pair, owner):
        wait_until(lambda: try_statement(writer, "INSERT INTO v VALUES (1)") != "40001")
    owner.execute("COMMIT")
    assert try_statement(owner, "TABLE t") == []


def test_no_write_passes_when_the_catalog_worker_exits(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")
    owner, writer = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    owner.execute("""CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1);
        CREATE TABLE other (id int PRIMARY KEY) WITH (tablets = 1); CREATE VIEW v AS TABLE t""")
    [(worker_pid,)] = writer.execute(WORKER_QUERY)
    owner.execute(f"BEGIN; {SWITCH}")
    os.kill(worker_pid, signal.SIGTERM)
    try_statement(writer, "TABLE other; INSERT INTO v VALUES (1)")

    def is_write_blocked():
        owner.execute(PAUSE)
        with suppress(psycopg.OperationalError), cluster.open_connection("gateway-1") as session:
            session.execute("SET lock_timeout = '300ms'")
            return try_statement(session, "INSERT INTO v VALUES (2)") != "40001"

    wait_until(is_write_blocked)
    is_committed = try_statement(owner, "COMMIT") == "COMMIT"
    assert try_statement(owner, "SELECT count(*) = 0 FROM t") == [(is_committed,)]


def test_drop_of_65_tables_keeps_a_write_that_another_schema_gets(gateway_pair, owner):
    names = [f"t{index}" for index in range(64)]
    fallback = f"{gateway_pair.name}_fallback"
    owner.execute(f"CREATE SCHEMA {fallback}; CREATE TABLE {fallback}.other (LIKE t)")
    # A table without ranges has no tablets.
    owner.execute(
        ";".join(
            f"CREATE TABLE {name} (id int PRIMARY KEY) PARTITION BY RANGE (id)" for name in names
        )
    )
    writer = gateway_pair.open_session(1)
    writer.execute(f"SET search_path = {gateway_pair.name}, {fallback}")
    execute_statements(owner, "BEGIN", f"DROP TABLE {', '.join(names)}", "DROP TABLE other")
    with keep_active(gateway_pair, owner):
        write = start_blocked_write(gateway_pair, "INSERT INTO other VALUES (1)", writer)
    owner.execute("COMMIT")
    assert write.result() == "INSERT 0 1"
    assert try_statement(owner, f"SELECT id FROM {fallback}.other") == [(1,)]
    owner.execute(f"DROP SCHEMA {fallback} CASCADE")


def test_drop_of_a_column_without_its_tablets_keeps_a_positional_insert(create_cluster):
    cluster = create_cluster(masters=1, tservers=3, gateways=2, memory_limit="256MiB")
    owner, writer = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    owner.execute("""CREATE TABLE t (id int PRIMARY KEY, former int, value int)
        WITH (tablets = 3, replication_factor = 1)""")
    cluster.stop_nodes("tserver-0")
    execute_statements(owner, "BEGIN", "ALTER TABLE t DROP former")
    cluster.start_nodes("tserver-0")
    writer.execute("INSERT INTO t VALUES (1, 5)")
    assert try_statement(owner, "COMMIT") == "40001"
    assert try_statement(writer, "TABLE t") == [(1, 5, None)]


def test_no_write_passes_after_the_crash_of_a_backend(create_cluster):
    """The paused master delays the lock of the next catalog worker."""
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")
    owner, crashed = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    owner.execute("""CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1);
        CREATE TABLE other (id int PRIMARY KEY) WITH (tablets = 1); CREATE VIEW v AS TABLE t""")
    # The crash must not lose these definitions.
    crashed.execute("CHECKPOINT")
    owner.execute(f"BEGIN; {SWITCH}")

    def try_write():
        with suppress(psycopg.OperationalError), cluster.open_connection("gateway-1") as session:
            session.execute("SET lock_timeout = '300ms'")
            return try_statement(session, "INSERT INTO v VALUES (1)") != "40001"

    with ThreadPoolExecutor(1) as executor:
        cluster.pause_nodes("master-0")
        os.kill(crashed.info.backend_pid, signal.SIGKILL)
        write = executor.submit(wait_until, try_write)
        wait([write], timeout=2)
        cluster.resume_nodes("master-0")
        while not write.done():
            owner.execute(PAUSE)
        write.result()
    assert try_statement(owner, "COMMIT") == "40001" or try_statement(owner, "TABLE t") == []
