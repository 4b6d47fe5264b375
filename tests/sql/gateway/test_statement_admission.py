"""The slots of nyala.max_active_statements, and the rejection of reads under overload."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress

import psycopg
import pytest
from cluster_control import wait_until

BUSY_LOOP = "DO $$ BEGIN LOOP END LOOP; END $$"
SLOT_SECONDS = 0.5
MAX_WAIT_SECONDS = 0.2
REPEATED_REJECTION_SECONDS = 0.05


@pytest.fixture
def limited_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    (cluster.directory / "gateway-0" / "custom.conf").write_text(
        "nyala.max_active_statements = 1\n"
    )
    cluster.restart_nodes("gateway-0")
    return cluster


def measure_busy_interval(cluster, barrier):
    """Returns the times of the statement's arrival, and of the start and end of its work."""
    with cluster.open_connection() as session:
        barrier.wait()
        return session.execute(
            "SELECT statement_timestamp(), min(clock_timestamp()), max(clock_timestamp()) "
            "FROM generate_series(1, 100000)"
        ).fetchone()


def check_statements_take_turns(cluster):
    barrier = threading.Barrier(4)
    with ThreadPoolExecutor(barrier.parties) as pool:
        futures = [pool.submit(measure_busy_interval, cluster, barrier) for _ in range(4)]
        intervals = [future.result() for future in futures]
    for index, (arrival_time, start_time, end_time) in enumerate(intervals):
        for other_arrival_time, other_start_time, other_end_time in intervals[:index]:
            later_start_time = max(start_time, other_start_time)
            delay = later_start_time - min(arrival_time, other_arrival_time)
            assert (
                later_start_time >= min(end_time, other_end_time)
                or delay.total_seconds() >= SLOT_SECONDS
            )


def test_the_limit_holds_after_errors_timeouts_and_exits(limited_cluster):
    def run_failing_statements(_):
        with limited_cluster.open_connection(options="-c statement_timeout=20ms") as session:
            for statement in [BUSY_LOOP, "SELECT 1 / 0"] * 5:
                with pytest.raises((psycopg.errors.QueryCanceled, psycopg.errors.DivisionByZero)):
                    session.execute(statement)
            with suppress(psycopg.OperationalError):
                session.execute("SELECT pg_terminate_backend(pg_backend_pid())")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_failing_statements, range(8)))
    check_statements_take_turns(limited_cluster)


def test_a_read_is_rejected_where_other_statements_wait(limited_cluster):
    is_stopped = threading.Event()

    def occupy_slot():
        with limited_cluster.open_connection(options="-c statement_timeout=2s") as session:
            while not is_stopped.is_set():
                with pytest.raises(psycopg.errors.QueryCanceled):
                    session.execute(BUSY_LOOP)

    def is_read_rejected(session):
        try:
            session.execute("SELECT count(*) FROM events")
        except psycopg.errors.InsufficientResources as error:
            return "the gateway is overloaded" in str(error)
        return False

    with limited_cluster.open_connection() as session, ThreadPoolExecutor(4) as pool:
        session.execute("CREATE TABLE events (id int PRIMARY KEY)")
        futures = [pool.submit(occupy_slot) for _ in range(4)]
        try:
            wait_until(lambda: is_read_rejected(session))
            session.execute("INSERT INTO events VALUES (1)")
            assert session.execute("SELECT count(*) > 0 FROM pg_stat_activity").fetchone()[0]
            with session.transaction():
                assert session.execute("SELECT count(*) FROM events").fetchone() == (1,)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
        assert session.execute("SELECT count(*) FROM events").fetchone() == (1,)
    check_statements_take_turns(limited_cluster)


def test_a_rare_query_may_wait_where_a_frequent_one_is_rejected_on_arrival(limited_cluster):
    is_stopped = threading.Event()

    def occupy_slot():
        with limited_cluster.open_connection(options="-c statement_timeout=700ms") as session:
            while not is_stopped.is_set():
                with suppress(psycopg.errors.QueryCanceled):
                    session.execute(BUSY_LOOP)

    def is_rejected_on_arrival(query):
        start_time = time.monotonic()
        try:
            session.execute(query)
        except psycopg.errors.InsufficientResources:
            return time.monotonic() - start_time < MAX_WAIT_SECONDS
        return False

    with limited_cluster.open_connection() as session, ThreadPoolExecutor(2) as pool:
        session.execute("CREATE TABLE events (id int PRIMARY KEY)")
        futures = [pool.submit(occupy_slot) for _ in range(2)]
        try:
            for number in range(3):
                for _ in range(16):
                    wait_until(lambda: is_rejected_on_arrival("SELECT count(*) FROM events"))
                assert not is_rejected_on_arrival(f"SELECT count(*) + {number} FROM events")
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def test_an_overloaded_server_rejects_only_the_reads_that_overload_it(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=1", masters=1, tservers=1)
    slow_query = "SELECT count(*) FROM events WHERE note LIKE '%x%y%z%'"
    is_stopped = threading.Event()
    messages = set()

    def repeat_slow_query():
        with cluster.open_connection(options="-c nyala.scan_cache=off") as session:
            while not is_stopped.is_set():
                try:
                    assert session.execute(slow_query).fetchone() == (0,)
                except psycopg.errors.InsufficientResources as error:
                    messages.add(str(error))

    def has_both_rejections():
        assert session.execute("SELECT id FROM events WHERE id = 7").fetchone() == (7,)
        time.sleep(0.05)
        return all(
            any(text in message for message in list(messages))
            for text in ["with reads of this kind", "with queries of this kind"]
        )

    with cluster.open_connection() as session, ThreadPoolExecutor(64) as pool:
        session.execute("CREATE TABLE events (id int PRIMARY KEY, note text)")
        session.execute(
            "INSERT INTO events SELECT i, repeat('xy', 50) || i FROM generate_series(1, 300000) i"
        )
        futures = [pool.submit(repeat_slow_query) for _ in range(64)]
        try:
            wait_until(has_both_rejections)
            session.execute("SET nyala.scan_cache = off")
            with session.transaction():
                assert session.execute(slow_query).fetchone() == (0,)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
        time.sleep(2 * REPEATED_REJECTION_SECONDS)
        assert session.execute(slow_query).fetchone() == (0,)


@pytest.mark.parametrize("query", ["SELECT count(*) FROM events", "SELECT id FROM events"])
def test_reads_that_wait_for_a_stalled_server_need_no_slot(limited_cluster, query):
    def run_stalled_queries():
        """Returns False after a rejection, which a slow start of a query can also cause."""
        limited_cluster.pause_nodes("tserver-0")
        try:
            futures = [pool.submit(session.execute, query) for session in sessions]
            time.sleep(2 * SLOT_SECONDS)
        finally:
            limited_cluster.resume_nodes("tserver-0")
        wait(futures)
        with suppress(psycopg.errors.InsufficientResources):
            assert [future.result().fetchall() for future in futures] == [[(1,)]] * len(sessions)
            return True
        return False

    with ExitStack() as stack:
        sessions = [stack.enter_context(limited_cluster.open_connection()) for _ in range(4)]
        sessions[0].execute("CREATE TABLE events (id int PRIMARY KEY)")
        sessions[0].execute("INSERT INTO events VALUES (1)")
        pool = stack.enter_context(ThreadPoolExecutor(len(sessions)))
        wait_until(run_stalled_queries)


@pytest.mark.parametrize(
    "statement", [BUSY_LOOP, "SELECT pg_sleep(600)", "SELECT pg_advisory_lock(1)"]
)
def test_an_endless_statement_loses_its_slot(limited_cluster, statement):
    with (
        limited_cluster.open_connection() as observer,
        limited_cluster.open_connection() as session,
        ThreadPoolExecutor(1) as pool,
    ):
        observer.execute("SELECT pg_advisory_lock(1)")
        future = pool.submit(session.execute, statement)
        cancellation = (
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = %s "
            "AND state = 'active' AND now() - query_start > '1 s'"
        )
        wait_until(lambda: observer.execute(cancellation, [statement]).fetchone())
        with pytest.raises(psycopg.errors.QueryCanceled):
            future.result()
        assert session.execute("SELECT 1").fetchone() == (1,)
