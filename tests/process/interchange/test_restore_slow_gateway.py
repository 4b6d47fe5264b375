"""A gateway that needs long to define the restored tables is not evicted."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TABLE_COUNT = 100
TIME_SLICE_SECONDS = 0.01
PAUSE_SECONDS = 0.2


def read_cpu_seconds(pid):
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def pause_after_time_slice(pid):
    """Pauses the process once if it is busy."""
    cpu_limit = read_cpu_seconds(pid) + TIME_SLICE_SECONDS
    deadline = time.monotonic() + PAUSE_SECONDS
    while read_cpu_seconds(pid) < cpu_limit:
        if time.monotonic() > deadline:
            return
        time.sleep(0.001)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    os.kill(pid, signal.SIGCONT)


def test_restore_of_many_tables_evicts_no_gateway(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    names = [f"t{index}" for index in range(TABLE_COUNT)]
    definition = "(id serial PRIMARY KEY, amount int CHECK (amount > 0)) PARTITION BY RANGE (id)"
    session.execute(";".join(f"CREATE TABLE {name} {definition}" for name in names))
    path = cluster.scratch_directory / "backup"
    cluster.run_command("backup", "--tables-only", path)
    session.execute(f"DROP TABLE {', '.join(names)}")
    [(worker_pid,)] = session.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
    )
    with ThreadPoolExecutor() as executor:
        restore = executor.submit(cluster.run_command, "restore", "--tables-only", path)
        while not restore.done():
            pause_after_time_slice(worker_pid)
        restore.result()
    assert "evicting a gateway" not in Path(cluster.get_node("master-0")["log_path"]).read_text()
