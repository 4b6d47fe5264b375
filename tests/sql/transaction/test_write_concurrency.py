"""Concurrent writers lose no update, and a failed commit says what it did."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

WRITER_COUNT = 6
STATEMENT_COUNT = 15


@pytest.fixture
def counters(session):
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, value bigint, kind int) WITH (tablets = 4)"
    )
    session.execute("INSERT INTO t SELECT id, 0, 1 FROM generate_series(1, 8) AS id")
    return session


def run_writers(open_session, write):
    connections = [open_session() for _ in range(WRITER_COUNT)]
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        return list(pool.map(write, connections))


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET value = value + 1 WHERE id = ANY ('{1,2,3,4,5,6,7,8}')",
        "UPDATE t SET value = value * 1 + 1 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)",
        "UPDATE t SET value = value + 1 WHERE kind = 1",
        "UPDATE t SET value = sqrt((value + 1)::numeric ^ 2) WHERE kind = 1",
        "UPDATE t SET value = (SELECT t.value + 1)",
        "INSERT INTO t SELECT id, 1, 1 FROM generate_series(1, 8) AS id"
        " ON CONFLICT (id) DO UPDATE SET value = coalesce(t.value, 0) + 1",
    ],
)
def test_concurrent_increments_all_apply(counters, open_session, statement):
    def write(connection):
        return {connection.execute(statement).rowcount for _ in range(STATEMENT_COUNT)}

    assert run_writers(open_session, write) == [{8}] * WRITER_COUNT
    expected = [(WRITER_COUNT * STATEMENT_COUNT,)]
    assert fetch_rows(counters, "SELECT DISTINCT value FROM t") == expected


def test_returning_gives_each_writer_distinct_values(counters, open_session):
    statement = "INSERT INTO t VALUES (99, 0) ON CONFLICT (id) DO UPDATE SET value = t.value + 1"

    def write(connection):
        return [
            fetch_value(connection, f"{statement} RETURNING value") for _ in range(STATEMENT_COUNT)
        ]

    values = sum(run_writers(open_session, write), [])
    assert sorted(values) == list(range(WRITER_COUNT * STATEMENT_COUNT))


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET kind = 2 WHERE kind = 1 RETURNING id",
        "DELETE FROM t RETURNING id",
        "INSERT INTO t SELECT generate_series(11, 18) ON CONFLICT DO NOTHING RETURNING id - 10",
    ],
)
def test_each_row_is_claimed_once(counters, open_session, statement):
    claims = run_writers(open_session, lambda connection: fetch_rows(connection, statement))
    assert sorted(sum(claims, [])) == [(key,) for key in range(1, 9)]


def test_uncommitted_writes_are_invisible_to_others(counters, open_session):
    with counters.transaction():
        counters.execute("DELETE FROM t")
        assert fetch_value(open_session(), "SELECT count(*) FROM t") == 8
    assert fetch_value(open_session(), "SELECT count(*) FROM t") == 0


def test_cursor_does_not_see_later_writes_of_its_transaction(counters):
    with counters.transaction():
        counters.execute("DELETE FROM t WHERE id = 1")
        counters.execute("DECLARE old_rows CURSOR FOR SELECT id FROM t")
        counters.execute("DELETE FROM t WHERE id = 2")
        assert len(fetch_rows(counters, "FETCH ALL FROM old_rows")) == 7


def test_blind_increments_in_transactions_do_not_conflict(counters, open_session):
    with counters.transaction():
        counters.execute("UPDATE t SET value = value + 1 WHERE id = 1")
        open_session().execute("UPDATE t SET value = value + 10 WHERE id = 1")
        counters.execute("UPDATE t SET value = value + 100 WHERE id = 1")
    assert fetch_value(counters, "SELECT value FROM t WHERE id = 1") == 111


def test_repeatable_read_detects_a_change_since_its_snapshot(counters, open_session):
    counters.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    value = fetch_value(counters, "SELECT value FROM t WHERE id = 1")
    open_session().execute("UPDATE t SET value = 7 WHERE id = 1")
    counters.execute("UPDATE t SET value = %s WHERE id = 1", (value + 1,))
    assert observe_statement(counters, "COMMIT") == "40001"
    assert fetch_value(counters, "SELECT value FROM t WHERE id = 1") == 7


def test_repeatable_read_does_not_skip_a_row_that_its_snapshot_lacks(counters, open_session):
    counters.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    open_session().execute("INSERT INTO t VALUES (9)")
    counters.execute("INSERT INTO t VALUES (9), (10) ON CONFLICT DO NOTHING")
    assert observe_statement(counters, "COMMIT") == "40001"
    assert fetch_rows(counters, "SELECT id FROM t WHERE id > 8") == [(9,)]


def test_commit_per_row_reports_row_counts(counters):
    counters.execute("SET nyala.atomic_commit = off")
    counters.execute("UPDATE t SET value = 9223372036854775807 WHERE id = 3")
    expected_message = r"partial commit \(7 rows applied, 1 rejected, 0 unknown\)"
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match=expected_message):
        counters.execute("UPDATE t SET value = value + 1")
    assert fetch_value(counters, "SELECT count(*) FROM t WHERE value = 1") == 7


@pytest.mark.parametrize("expression", ["value + 1", "value * 1 + 1"])
def test_cancelled_statement_is_not_applied_unless_it_says_so(counters, open_session, expression):
    writer = open_session()
    statement = f"UPDATE t SET value = {expression} WHERE id = 1"
    barrier = "UPDATE t SET kind = 1 WHERE id = 1"
    with ThreadPoolExecutor(1) as pool:
        for attempt in range(200):
            before = fetch_value(counters, "SELECT value FROM t WHERE id = 1")
            result = pool.submit(observe_statement, writer, statement, prepare=False)
            time.sleep(attempt * 1e-5)
            counters.execute("SELECT pg_cancel_backend(%s)", (writer.info.backend_pid,))
            outcome = str(result.result())
            # A later write of the session to the row orders any unknown write before it.
            wait_until(lambda: observe_statement(writer, barrier) == ("UPDATE 1", []))
            change = fetch_value(counters, "SELECT value FROM t WHERE id = 1") - before
            assert change in {"57014": [0], "40003": [0, 1]}.get(outcome, [1])


def test_acknowledged_increments_apply_once_while_servers_crash(create_cluster):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 6)")
        connection.execute("INSERT INTO t SELECT generate_series(1, 12), 0")
    is_finished = threading.Event()

    def increment_rows(expression):
        count = 0
        with cluster.open_connection() as connection:
            connection.execute("SET nyala.commit_timeout = '5min'")
            while not is_finished.is_set():
                assert connection.execute(f"UPDATE t SET value = {expression}").rowcount == 12
                count += 1
        return count

    with ThreadPoolExecutor(3) as pool:
        counts = pool.map(increment_rows, ["value + 1", "value * 1 + 1", "value * 1 + 1"])
        try:
            for name in cluster.list_node_names("tserver"):
                cluster.restart_nodes(name)
        finally:
            is_finished.set()
    with cluster.open_connection() as connection:
        assert fetch_rows(connection, "SELECT DISTINCT value FROM t") == [(sum(counts),)]


def test_write_without_a_majority_fails_and_applies_at_most_once(create_cluster):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection, cluster.open_connection() as observer:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1)")
        connection.execute("INSERT INTO t SELECT generate_series(1, 3), 0")
        increment = "UPDATE t SET value = value + 1 WHERE id = {}"
        connection.execute("BEGIN")
        connection.execute(increment.format(1))
        cluster.pause_nodes(*cluster.list_node_names("tserver"))

        connection.execute("SET LOCAL nyala.commit_timeout = '300ms'")
        with pytest.raises(psycopg.errors.StatementCompletionUnknown, match="outcome unknown"):
            connection.execute("COMMIT")
        connection.execute("SET statement_timeout = '300ms'")
        assert observe_statement(connection, increment.format(2)) in ("40003", "57014", "58000")
        connection.execute("RESET statement_timeout")

        with ThreadPoolExecutor(1) as pool:
            pid = connection.info.backend_pid
            result = pool.submit(observe_statement, connection, increment.format(3))
            cancel = f"SELECT pg_cancel_backend({pid})"
            wait_until(lambda: fetch_value(observer, cancel) and result.done())
            assert result.result() in ("40003", "57014")

        cluster.resume_nodes(*cluster.list_node_names("tserver"))
        observer.execute("UPDATE t SET value = value + 10")
        assert {value for (value,) in fetch_rows(observer, "SELECT value FROM t")} <= {10, 11}
