"""All sessions of a gateway reach the cluster through one process."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from cluster_control import wait_until

SESSION_COUNT = 8


def find_shared_client(cluster):
    postmaster_id = cluster.get_node("gateway-0")["pid"]
    for path in Path("/proc").glob("[0-9]*"):
        try:
            parent_id = int((path / "stat").read_text().rsplit(")", 1)[1].split()[1])
            if parent_id == postmaster_id and b"shared client" in (path / "cmdline").read_bytes():
                return int(path.name)
        except OSError:
            continue
    return None


def count_tcp_sockets(process_id):
    lines = Path(f"/proc/{process_id}/net/tcp").read_text().splitlines()[1:]
    names = {f"socket:[{line.split()[9]}]" for line in lines}
    return sum(os.readlink(path) in names for path in Path(f"/proc/{process_id}/fd").iterdir())


@pytest.fixture
def counter_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE counters (id int PRIMARY KEY, count bigint)")
        session.execute("INSERT INTO counters SELECT i, 0 FROM generate_series(1, 20) i")
    return cluster


def test_a_session_has_no_connection_to_a_server(counter_cluster):
    with counter_cluster.open_connection() as session:
        session.execute("UPDATE counters SET count = count + 1")
        assert session.execute("SELECT sum(count) FROM counters").fetchone() == (20,)
        assert len(session.execute("SELECT * FROM counters").fetchall()) == 20
        assert count_tcp_sockets(session.info.backend_pid) == 1


def test_writes_apply_once_across_a_restart_of_the_shared_client(counter_cluster):
    is_stopped = threading.Event()

    def increment_counters(session_index):
        keys = [session_index + 1] if session_index % 2 else [session_index + 1, session_index + 11]
        statement_count = 0
        with counter_cluster.open_connection() as session:
            while not is_stopped.is_set():
                session.execute("UPDATE counters SET count = count + 1 WHERE id = ANY(%s)", [keys])
                statement_count += 1
                rows = session.execute("SELECT count FROM counters WHERE id = ANY(%s)", [keys])
                assert rows.fetchall() == [(statement_count,)] * len(keys)

    with ThreadPoolExecutor(SESSION_COUNT) as pool, counter_cluster.open_connection() as observer:

        def read_total():
            return observer.execute("SELECT sum(count) FROM counters").fetchone()[0]

        futures = [pool.submit(increment_counters, index) for index in range(SESSION_COUNT)]
        try:
            wait_until(lambda: read_total() > 20)
            process_id = find_shared_client(counter_cluster)
            os.kill(process_id, signal.SIGTERM)
            wait_until(lambda: find_shared_client(counter_cluster) not in (None, process_id))
            total = read_total()
            wait_until(lambda: read_total() > total + 20)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def test_a_statement_times_out_while_the_shared_client_is_paused(counter_cluster):
    with counter_cluster.open_connection() as session:
        session.execute("SET statement_timeout = '200ms'")
        process_id = find_shared_client(counter_cluster)
        os.kill(process_id, signal.SIGSTOP)
        try:
            with pytest.raises(psycopg.errors.QueryCanceled):
                session.execute("SELECT * FROM counters")
        finally:
            os.kill(process_id, signal.SIGCONT)
        session.execute("RESET statement_timeout")
        assert session.execute("SELECT count(*) FROM counters").fetchone() == (20,)


def test_concurrent_index_lookups_return_their_own_rows(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    with cluster.open_connection() as session:
        session.execute(
            "CREATE TABLE parcels (id int PRIMARY KEY, code text, padded char(8), owner smallint) "
            "WITH (tablets = 6)"
        )
        for column in ("code", "padded", "owner"):
            session.execute(f"CREATE INDEX ON parcels ({column})")
        session.execute(
            "INSERT INTO parcels SELECT i, 'c' || i / 2 || repeat(' ', i % 2), 'p' || i, i / 400 "
            "FROM generate_series(0, 999) i"
        )

    def run_lookups(session_index):
        with cluster.open_connection() as session:

            def find_ids(condition, value):
                rows = session.execute(f"SELECT id FROM parcels WHERE {condition}", [value])
                return sorted(row[0] for row in rows)

            for key in range(session_index, 1100, 3 * SESSION_COUNT + 1):
                expected = [key] if key < 1000 else []
                assert find_ids("code = %s", f"c{key // 2}{' ' * (key % 2)}") == expected
                assert find_ids("padded = %s::char(8)", f"p{key} ") == expected
                owner = key % 4
                assert find_ids("owner = %s", owner) == list(range(1000)[owner * 400 :][:400])

    with ThreadPoolExecutor(SESSION_COUNT) as pool:
        list(pool.map(run_lookups, range(SESSION_COUNT)))
