"""A statement commits and is reported with 40001, so a client that repeats it applies it twice.

journal/bug-committed-statement-reports-40001.md has the cause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug

STATEMENTS = {
    1: "UPDATE counters SET value = value + 1 WHERE id = %s",
    2: "CALL increment_counter(%s)",
}


@timing_dependent_bug
def test_committed_statement_reports_40001(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    administrator = cluster.open_connection("gateway-1")
    administrator.execute("""
        CREATE TABLE counters (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE PROCEDURE increment_counter(key int) LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO counters VALUES (key, 1)
                ON CONFLICT (id) DO UPDATE SET value = counters.value + 1;
            COMMIT;
        END $$;
        INSERT INTO counters VALUES (1, 0), (2, 0)""")
    sessions = {key: cluster.open_connection("gateway-0") for key in STATEMENTS}
    for session in sessions.values():
        session.execute("SELECT * FROM counters")
    server_pids = [cluster.get_node(f"tserver-{index}")["pid"] for index in range(3)]
    pool = ThreadPoolExecutor(3)

    for pid in server_pids:
        os.kill(pid, signal.SIGSTOP)
    writes = {
        key: pool.submit(sessions[key].execute, statement, [key])
        for key, statement in STATEMENTS.items()
    }
    time.sleep(1)
    ddl = pool.submit(administrator.execute, "ALTER TABLE counters ADD note text")
    time.sleep(4.5)
    for pid in server_pids:
        os.kill(pid, signal.SIGCONT)

    sqlstates = {key: getattr(write.exception(), "sqlstate", None) for key, write in writes.items()}
    ddl.result()
    values = dict(administrator.execute("SELECT id, value FROM counters").fetchall())
    assert_equal(
        [],
        [
            (STATEMENTS[key], sqlstate, f"value={values[key]}")
            for key, sqlstate in sqlstates.items()
            if sqlstate == "40001" and values[key] != 0
        ],
    )
