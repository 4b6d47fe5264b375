"""A gateway that has missed DDL answers from its old catalog whenever the answer is an error.

journal/bug-evicted-gateway-reports-stale-errors.md has the cause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

STATEMENTS = [
    "SELECT * FROM new_table",
    "SELECT new_column FROM trucks",
    "SELECT * FROM granted_table",
    "INSERT INTO trucks (id, speed, driver) VALUES (1, 200, 'a')",
    "INSERT INTO trucks (id, speed, driver) VALUES (2, 50, NULL)",
]


def list_gateway_pids(cluster, gateway):
    pid = cluster.get_node(gateway)["pid"]
    return [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]


def get_sqlstate(session, statement):
    try:
        session.execute(statement)
    except psycopg.Error as error:
        print(f"{statement}: {error.sqlstate} {error.diag.message_primary}")
        return error.sqlstate
    return None


@timing_dependent_bug
def test_evicted_gateway_reports_stale_errors(create_cluster):
    cluster = create_cluster(masters=1, gateways=2, memory_limit="512MiB")
    owner = cluster.open_connection("gateway-0")
    owner.execute(
        "CREATE TABLE trucks (id int PRIMARY KEY, driver text NOT NULL,"
        " speed int CONSTRAINT max_speed CHECK (speed < 100));"
        " CREATE TABLE granted_table (id int PRIMARY KEY);"
        " CREATE ROLE analyst; GRANT ALL ON trucks TO analyst"
    )
    sessions = [cluster.open_connection("gateway-1") for _ in STATEMENTS]
    for session in sessions:
        session.execute("SET SESSION AUTHORIZATION analyst; SELECT * FROM trucks")
    paused_pids = list_gateway_pids(cluster, "gateway-1")
    with ThreadPoolExecutor(len(STATEMENTS)) as executor:
        try:
            for pid in paused_pids:
                os.kill(pid, signal.SIGSTOP)
            owner.execute("COMMENT ON TABLE trucks IS 'this statement evicts gateway-1'")
            owner.execute("CREATE TABLE new_table (id int PRIMARY KEY)")
            owner.execute("ALTER TABLE trucks ADD COLUMN new_column int")
            owner.execute(
                "ALTER TABLE trucks DROP CONSTRAINT max_speed, ALTER driver DROP NOT NULL"
            )
            owner.execute("GRANT SELECT ON granted_table, new_table TO analyst")
            sqlstates = executor.map(get_sqlstate, sessions, STATEMENTS)
            time.sleep(0.5)
        finally:
            for pid in reversed(paused_pids):
                os.kill(pid, signal.SIGCONT)
    assert_equal([], [sqlstate for sqlstate in sqlstates if sqlstate not in (None, "40001")])
