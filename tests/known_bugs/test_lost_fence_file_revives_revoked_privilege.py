"""A tablet server ignores a damaged or missing gateway fence file, so an evicted gateway serves a
revoked privilege.

journal/bug-lost-fence-file-revives-revoked-privilege.md has the cause.
"""

import os
import signal
import sys
import time

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


def run_statement(session, statement):
    try:
        return session.execute(statement).fetchall()
    except psycopg.Error as error:
        print(error.sqlstate, error)
        return "refused"


def damage_file(path):
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    if "--remove" in sys.argv:
        path.unlink()


@timing_dependent_bug
def test_lost_fence_file_revives_revoked_privilege(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    session = cluster.open_connection()
    session.execute("CREATE ROLE analyst LOGIN PASSWORD 'x'")
    session.execute("CREATE TABLE salaries (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("GRANT SELECT, INSERT ON salaries TO analyst")
    analyst = cluster.open_connection(
        "gateway-1", user="analyst", password="x", options="-c statement_timeout=15s"
    )
    analyst.execute("TABLE salaries")
    worker_ids = [
        row[0]
        for row in cluster.open_connection("gateway-1").execute(
            "SELECT pid FROM pg_stat_activity WHERE backend_type ILIKE '%nyala%'"
        )
    ]
    cluster.kill_nodes("tserver-2")
    try:
        for worker_id in worker_ids:
            os.kill(worker_id, signal.SIGSTOP)
        time.sleep(2)  # The worker's last poll of the DDL log ends.
        session.execute("REVOKE ALL ON salaries FROM analyst")
        session.execute("INSERT INTO salaries VALUES (1)")
        cluster.kill_nodes("master-0", "tserver-0", "tserver-1")
    finally:
        for worker_id in worker_ids:
            os.kill(worker_id, signal.SIGCONT)
    damage_file(next(cluster.directory.glob("tserver-1/*fence")))
    cluster.start_nodes("tserver-1", "tserver-2", wait=False)
    statements = ["TABLE salaries", "INSERT INTO salaries VALUES (2) RETURNING id"]
    assert_equal(["refused"] * 2, [run_statement(analyst, statement) for statement in statements])
