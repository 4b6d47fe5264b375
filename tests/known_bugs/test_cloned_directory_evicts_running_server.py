"""A new tablet server that starts from a copy of another's data directory makes the running
original lose its replicas.

journal/bug-cloned-directory-evicts-running-server.md has the cause.
"""

import shutil
import time

from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 1_500_000
# The low copy rate stands for a table of a realistic size.
FLAGS = [
    "--tserver-flag=--min-copy-rate=1MiB",
    "--tserver-flag=--max-copy-rate=1MiB",
    "--master-flag=--repair-grace-seconds=10",
]


@timing_dependent_bug
def test_cloned_directory_evicts_running_server(create_cluster):
    cluster = create_cluster(*FLAGS)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, note text)")
    session.execute(
        f"INSERT INTO t SELECT id, md5(id::text) || md5((-id)::text)"
        f" FROM generate_series(1, {ROW_COUNT}) id"
    )
    for index in (0, 1):
        cluster.stop_nodes(f"tserver-{index}")
        shutil.copytree(
            cluster.directory / f"tserver-{index}", cluster.directory / f"tserver-{index + 3}"
        )
        cluster.start_nodes(f"tserver-{index}")
        time.sleep(2)
    for server_count in (4, 5):
        cluster.run_command("cluster", "start", "--tservers", server_count)
        time.sleep(3)
    print(cluster.run_command("status").stdout)
    cluster.kill_nodes("tserver-2")
    time.sleep(13)
    report = cluster.run_command("recover", check=False).stdout
    print(report)
    assert_equal(
        {"tablets_without_replica": 0},
        {"tablets_without_replica": report.count("no replica survives")},
    )
