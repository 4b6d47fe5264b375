"""A participant votes only once its prepare is on disk."""

import ctypes
import os
import signal
from pathlib import Path

import pytest
from sql.write_comparison import fetch_rows, observe_statement

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_THREADS = 0x40000000
UPSERT = """
    INSERT INTO t SELECT generate_series(1, 20), %s
    ON CONFLICT (id) DO UPDATE SET value = excluded.value
"""


def stop_log_writer(process_id):
    """Stops only the thread that writes the WAL, and returns its ID."""
    [thread_id] = (
        int(path.parent.name)
        for path in Path(f"/proc/{process_id}/task").glob("*/comm")
        if path.read_text() == "wal\n"
    )
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if ctypes.CDLL(None).ptrace(request, thread_id, None, None) != 0:
            pytest.skip("ptrace is not permitted")
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    return thread_id


@pytest.mark.parametrize("server", ["tserver-0", "tserver-1"])
def test_lost_prepare_commits_on_no_tablet(create_cluster, server):
    cluster = create_cluster(masters=1, tservers=2)
    process_id = cluster.get_node(server)["pid"]
    with cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE t (id int PRIMARY KEY, value int)"
            " WITH (tablets = 2, replication_factor = 1)"
        )
        connection.execute(UPSERT, [1])
        connection.execute("SET nyala.commit_timeout = '1s'")
        thread_id = stop_log_writer(process_id)
        try:
            outcome = observe_statement(connection, UPSERT, [2])
        finally:
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(thread_id, WAIT_FOR_THREADS)
        cluster.restart_nodes(server)
        assert fetch_rows(connection, "SELECT value, count(*) FROM t GROUP BY value") == [(1, 20)]
        assert outcome == "58000"
