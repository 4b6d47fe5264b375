"""After --recover-incarnation, SQL cannot read a table that a missed transaction with DDL has
merely written.

journal/bug-master-recovery-leaves-written-table-unreadable.md has the cause.
"""

import re
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

LOST_MASTERS = ["master-0", "master-2"]


def fetch_result(session, statement):
    try:
        return session.execute(statement).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@timing_dependent_bug
def test_master_recovery_leaves_written_table_unreadable(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE migrations (id int PRIMARY KEY); CREATE TABLE trucks (id int PRIMARY KEY)"
    )
    survivor_command = (
        Path(f"/proc/{cluster.get_node('master-1')['pid']}/cmdline").read_text().split("\0")[:-1]
    )
    time.sleep(1)
    cluster.stop_nodes("master-1")
    session.execute(
        f"BEGIN; CREATE VIEW v AS SELECT 1; {''} INSERT INTO migrations VALUES (1); COMMIT"
    )
    time.sleep(3)
    cluster.kill_nodes(*LOST_MASTERS)
    cluster.stop_nodes("gateway-0")
    for name in LOST_MASTERS:
        shutil.rmtree(cluster.directory / name)

    refusal = subprocess.run(
        [*survivor_command, "--recover-incarnation", "0"], capture_output=True, text=True
    ).stderr
    survivor = subprocess.Popen(
        [*survivor_command, "--recover-incarnation", re.search(r"expected=(\d+)", refusal)[1]],
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(4)
        cluster.start_nodes(*LOST_MASTERS)
        cluster.start_nodes("gateway-0")
    finally:
        survivor.terminate()
        survivor.wait()
    cluster.start_nodes("master-1")
    session = cluster.open_connection()
    assert_equal(
        [[(1,)], []],
        [fetch_result(session, f"SELECT * FROM {name}") for name in ("migrations", "trucks")],
    )
