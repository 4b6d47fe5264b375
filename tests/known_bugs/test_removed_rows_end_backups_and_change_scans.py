"""See journal/bugs/open/removed-rows-end-backups-and-change-scans.md."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from known_bugs.marks import assert_equal, deterministic_bug, timing_dependent_bug
from sql.statements import try_statement


@pytest.fixture
def private_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="1GiB")
    cluster.open_connection().execute("""
        CREATE TABLE events (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE expired PARTITION OF events FOR VALUES FROM (0) TO (1);
        CREATE TABLE kept PARTITION OF events FOR VALUES FROM (1) TO (MAXVALUE)""")
    return cluster


@deterministic_bug
def test_change_scan_lists_the_rows_of_a_dropped_range(private_cluster):
    session = private_cluster.open_connection()
    session.execute("INSERT INTO events VALUES (0), (1)")
    session.execute("SELECT nyala.create_consumer('events', 'mirror')")
    opening = "SELECT * FROM nyala.open_change_batch('events', 'mirror')"
    _, since = session.execute(opening).fetchone()
    session.execute(f"SELECT nyala.acknowledge_change_batch('events', 'mirror', {since})")
    session.execute("DROP TABLE expired")
    query = (
        f"SELECT change, (data).id FROM ({opening}), nyala.read_changes(NULL::events, since, until)"
    )
    assert_equal([("delete", 0)], try_statement(session, query))


@timing_dependent_bug
def test_backup_completes_beside_frequent_truncations(private_cluster, tmp_path):
    session = private_cluster.open_connection()
    session.execute("INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, 1e6) id")
    stop_event = Event()

    def repeat_truncation():
        while not stop_event.wait(0.05):
            session.execute("TRUNCATE expired")

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_truncation)
        try:
            result = private_cluster.run_command("backup", tmp_path / "backup", check=False)
        finally:
            stop_event.set()
    future.result()
    print(result.stderr)
    assert_equal(0, result.returncode)
