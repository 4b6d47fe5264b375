"""Statements that fail or wait beside DDL, where those of PostgreSQL would not.

journal/bugs/open/limits-of-table-locks.md has the causes.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import nyala
import pytest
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
def test_write_does_not_wait_for_a_dropped_view(pair_cluster):
    first, second = (pair_cluster.open_connection(f"gateway-{index}") for index in range(2))
    second.execute("SET lock_timeout = '500ms'")
    for row_id in range(ATTEMPT_COUNT):
        with hold_transaction(first, "DROP VIEW v"):
            outcome = try_statement(second, f"INSERT INTO t VALUES ({row_id}, 0)")
        assert_equal("INSERT 0 1", outcome)


@deterministic_bug
def test_switched_view_and_truncation_commit_beside_a_local_writer(pair_cluster):
    owner, writer = (pair_cluster.open_connection("gateway-0") for _ in range(2))
    owner.execute("BEGIN; CREATE OR REPLACE VIEW v AS TABLE other")
    writer.execute("BEGIN; INSERT INTO t VALUES (1, 1)")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(try_statement, writer, "COMMIT")
        owner.execute("TRUNCATE t")
    assert write.result() == "COMMIT"
    assert_equal("COMMIT", try_statement(owner, "COMMIT"))


@deterministic_bug
def test_view_is_replaced_by_a_table_beside_a_local_writer(pair_cluster):
    owner, writer = (pair_cluster.open_connection("gateway-0") for _ in range(2))
    columns = ", ".join(f"column_{index} int DEFAULT 0" for index in range(500))
    with ThreadPoolExecutor() as executor:
        for row_id in range(20 * ATTEMPT_COUNT):
            owner.execute("BEGIN; DROP VIEW v")
            writer.execute(f"BEGIN; INSERT INTO t VALUES ({row_id}, 0)")
            write = executor.submit(try_statement, writer, "COMMIT")
            # The many columns give the writer time to pass during the statement.
            owner.execute(f"CREATE TABLE v (id int REFERENCES other NOT ENFORCED, {columns})")
            assert_equal("COMMIT", try_statement(owner, "COMMIT"))
            assert write.result() == "COMMIT"
            owner.execute("DROP TABLE v; CREATE VIEW v AS TABLE t")


@deterministic_bug
def test_write_that_waits_for_a_key_outlasts_a_reload(pair_cluster):
    """The retry of `updater` reserves the key for 2 s, during which the write and reload begin."""
    updater, writer, loader = (pair_cluster.open_connection(f"gateway-{i}") for i in (0, 0, 1))
    update = "UPDATE t SET value = value + length(pg_sleep(2)::text) WHERE id = 1 RETURNING value"
    upsert = "INSERT INTO t VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET value = excluded.value"
    writer.execute("SET nyala.commit_timeout = '6s'")
    with ThreadPoolExecutor() as executor:
        for _ in range(2 * ATTEMPT_COUNT):
            loader.execute(upsert)
            conflicting_update = executor.submit(try_statement, updater, update)
            time.sleep(0.7)
            loader.execute("UPDATE t SET value = 5 WHERE id = 1")
            time.sleep(1.8)
            write = executor.submit(try_statement, writer, upsert)
            time.sleep(0.4)
            with hold_transaction(loader, "TRUNCATE t"):
                wait([write], timeout=10)
            conflicting_update.result()
            assert_equal("INSERT 0 1", write.result())


@deterministic_bug
def test_ddl_returns_beside_a_stopped_backend(pair_cluster):
    holder, other = (pair_cluster.open_connection(f"gateway-{index}") for index in range(2))
    holder.execute("BEGIN; DROP VIEW v")
    other.execute("SET nyala.commit_timeout = '20s'")
    os.kill(holder.info.backend_pid, signal.SIGSTOP)
    try:
        outcome = try_statement(other, "CREATE VIEW w AS SELECT")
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
        outcome = try_statement(owner, "SELECT pg_sleep(20); COMMIT")
        drop.result()
    assert_equal([("",)], outcome)
