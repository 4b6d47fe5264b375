"""Statements that fail or wait beside DDL, where those of PostgreSQL would not.

journal/bugs/open/limits-of-table-locks.md has the causes.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress

import nyala
import psycopg
import pytest
from cluster_control import poll_until, wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

# A reservation lapses if its gateway gets no CPU time for 0.7 s, which hides these bugs.
ATTEMPT_COUNT = 5


@pytest.fixture
def pair_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    cluster.open_connection("gateway-0").execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE TABLE other (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE VIEW v AS TABLE t
    """)
    return cluster


@contextmanager
def hold_transaction(session, statements):
    """Keeps a transaction that has run `statements` from being idle, and then rolls it back."""
    is_done = threading.Event()

    def run_sleeps():
        while not is_done.is_set():
            session.execute("SELECT pg_sleep(0.1)")

    session.execute(f"BEGIN; {statements}")
    with ThreadPoolExecutor() as executor:
        executor.submit(run_sleeps)
        try:
            yield
        finally:
            is_done.set()
    session.execute("ROLLBACK")


@deterministic_bug
def test_block_with_ddl_waits_for_a_reload(pair_cluster):
    first, second = (pair_cluster.open_connection(f"gateway-{index}") for index in range(2))
    statements = "BEGIN; TRUNCATE other; INSERT INTO t VALUES ({}, 0); COMMIT"
    with ThreadPoolExecutor() as executor:
        for row_id in range(ATTEMPT_COUNT):
            with hold_transaction(first, "TRUNCATE t"):
                write = executor.submit(try_statement, second, statements.format(row_id))
                wait([write], timeout=10)
            assert_equal("BEGIN", write.result())


@deterministic_bug
def test_write_that_waits_for_a_key_outlasts_a_reload(pair_cluster):
    """The write and the reload begin while the retry of `updater` has reserved the key."""
    updater, writer, observer, loader = (
        pair_cluster.open_connection(f"gateway-{index}") for index in (0, 0, 0, 1)
    )
    # Each attempt waits for the advisory lock whose ID it has read.
    update = """UPDATE t SET value = value + length(pg_advisory_xact_lock(value)::text)
        WHERE id = 1 RETURNING value"""
    upsert = "INSERT INTO t VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET value = excluded.value"
    is_blocked = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = %s AND NOT granted"
    writer.execute("SET nyala.commit_timeout = '10s'")
    with ThreadPoolExecutor() as executor:
        for _ in range(ATTEMPT_COUNT):
            loader.execute(upsert)
            observer.execute("SELECT pg_advisory_lock(9), pg_advisory_lock(5)")
            conflicting_update = executor.submit(try_statement, updater, update)
            wait_until(lambda: observer.execute(is_blocked, [9]).fetchall())
            loader.execute("UPDATE t SET value = 5 WHERE id = 1")
            # The retry reserves the key for three times the duration of this attempt.
            time.sleep(3)
            observer.execute("SELECT pg_advisory_unlock(9)")
            wait_until(lambda: observer.execute(is_blocked, [5]).fetchall())
            write = executor.submit(try_statement, writer, upsert)
            wait([write], timeout=2)
            with hold_transaction(loader, "TRUNCATE t"):
                observer.execute("SELECT pg_advisory_unlock(5)")
                wait([write], timeout=30)
            conflicting_update.result()
            assert_equal("INSERT 0 1", write.result())


@deterministic_bug
def test_ddl_returns_beside_a_stopped_backend(pair_cluster):
    def try_connection(gateway):
        with suppress(psycopg.OperationalError):
            return pair_cluster.open_connection(gateway)

    # The masters evict a gateway that gets no CPU time for 4 s, and the DDL then returns.
    for index in range(ATTEMPT_COUNT):
        holder = wait_until(lambda: try_connection("gateway-0"))
        other = wait_until(lambda: try_connection("gateway-1"))
        with closing(holder):
            holder.execute("BEGIN; DROP VIEW v")
            other.execute("SET nyala.commit_timeout = '20s'")
            os.kill(holder.info.backend_pid, signal.SIGSTOP)
            try:
                outcome = try_statement(other, f"CREATE VIEW w{index} AS SELECT")
            finally:
                os.kill(holder.info.backend_pid, signal.SIGCONT)
        assert_equal("CREATE VIEW", outcome)


@deterministic_bug
def test_block_with_ddl_commits_beside_native_ddl(pair_cluster):
    owner = pair_cluster.open_connection("gateway-0")
    client = nyala.connect(pair_cluster.directory)
    owner.execute("BEGIN; ALTER TABLE t ADD note text")
    with ThreadPoolExecutor() as executor:
        drop = executor.submit(client.drop_table, "other")
        poll_until(lambda: try_statement(owner, "SELECT pg_sleep(1)") != [("",)] or drop.done())
        outcome = try_statement(owner, "COMMIT")
        drop.result()
    assert_equal("COMMIT", outcome)


@deterministic_bug
def test_non_atomic_write_outlasts_a_reload(pair_cluster):
    loader, writer = (pair_cluster.open_connection(f"gateway-{index}") for index in range(2))
    writer.execute("SET nyala.atomic_commit = off; SET nyala.commit_timeout = '3s'")
    with ThreadPoolExecutor() as executor:
        for row_id in range(ATTEMPT_COUNT):
            insert = f"INSERT INTO t VALUES ({row_id}, 0), ({-1 - row_id}, 0)"
            with hold_transaction(loader, "TRUNCATE t"):
                write = executor.submit(try_statement, writer, insert)
                wait([write], timeout=10)
            assert_equal("INSERT 0 2", write.result())
