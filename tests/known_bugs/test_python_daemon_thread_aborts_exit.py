"""A Python program aborts with SIGABRT at exit if a daemon thread is inside a call of the client.

journal/bug-python-daemon-thread-aborts-exit.md has the cause.
"""

import os
import subprocess
import sys

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug

RUN_COUNT = 5
PROGRAM = """
import sys, threading, time, nyala, psycopg
client, session = nyala.connect(sys.argv[1]), psycopg.connect(sys.argv[2])
def poll_cluster():
    while True:
        {call}
threading.Thread(target=poll_cluster, daemon=True).start()
time.sleep(0.5)
""".format(call="client.list_tables()")


@timing_dependent_bug
def test_python_daemon_thread_aborts_exit(create_cluster):
    cluster = create_cluster(masters=1)
    command = [sys.executable, "-B", "-c", PROGRAM, cluster.directory, cluster.get_dsn()]
    environment = {**os.environ, "PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    results = [
        subprocess.run(
            command, env=environment, cwd=cluster.scratch_directory, capture_output=True, timeout=60
        )
        for _ in range(RUN_COUNT)
    ]
    assert_equal([0] * RUN_COUNT, [result.returncode for result in results])
