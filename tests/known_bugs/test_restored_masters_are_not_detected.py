"""Masters that were all restored from an image serve their outdated catalog instead of stopping.

journal/bug-restored-masters-are-not-detected.md has the cause.
"""

import shutil
import time
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

MASTERS = [f"master-{index}" for index in range(3)]
TABLET_SERVERS = [f"tserver-{index}" for index in range(3)]
WITNESS_DELAY_SECONDS = 6


def save_master_images(cluster):
    cluster.stop_nodes(*MASTERS)
    for name in MASTERS:
        shutil.copytree(cluster.directory / name, cluster.scratch_directory / name)
    cluster.start_nodes(*MASTERS)


def start_masters_from_images(cluster):
    for name in MASTERS:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(cluster.scratch_directory / name, cluster.directory / name)
    cluster.start_nodes(*MASTERS, wait=False)
    time.sleep(5)


def count_repeated_sequence_values(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection(options="-c statement_timeout=10s")
    session.execute("CREATE TABLE tickets (id int PRIMARY KEY, number bigserial)")
    save_master_images(cluster)
    session.execute("INSERT INTO tickets SELECT generate_series(1, 5000)")
    time.sleep(WITNESS_DELAY_SECONDS)
    cluster.kill_nodes(*MASTERS, *TABLET_SERVERS)
    start_masters_from_images(cluster)
    cluster.start_nodes(*TABLET_SERVERS, wait=False)
    time.sleep(4)
    with suppress(psycopg.Error):  # A refusal is right.
        session.execute("INSERT INTO tickets SELECT generate_series(5001, 5010)")
    return session.execute("SELECT count(*) - count(DISTINCT number) FROM tickets").fetchone()[0]


def count_rows_of_new_table(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute("CREATE ROLE analyst")
    save_master_images(cluster)
    session.execute("CREATE TABLE salaries (id int PRIMARY KEY, note text)")
    session.execute("INSERT INTO salaries SELECT generate_series(1, 50), 'salary'")
    time.sleep(WITNESS_DELAY_SECONDS)
    cluster.run_command("cluster", "stop")
    start_masters_from_images(cluster)
    try:
        cluster.run_command("cluster", "start", "--node", "gateway-0", timeout=20)
        session = cluster.open_connection(options="-c statement_timeout=5s")
        with suppress(psycopg.Error):
            session.execute("CREATE ROLE visitor")
        cluster.start_nodes(*TABLET_SERVERS, wait=False)
        time.sleep(8)
        session.execute("CREATE TABLE comments (id int PRIMARY KEY, note text)")
        return session.execute("SELECT count(*) FROM comments").fetchone()[0]
    except Exception as error:  # A refusal is right.
        print(error)
        return 0


@timing_dependent_bug
def test_restored_masters_are_not_detected(create_cluster):
    assert_equal(
        {"repeated_value_count": 0, "row_count_of_new_table": 0},
        {
            "repeated_value_count": count_repeated_sequence_values(create_cluster),
            "row_count_of_new_table": count_rows_of_new_table(create_cluster),
        },
    )
