"""A forked process that creates its own client, as documented, never exits.

journal/bug-forked-child-hangs-at-exit.md has the cause.
"""

import os
import signal
import subprocess
import sys

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug

PROGRAM = """
import os, sys
import nyala, pyarrow as pa

directory, holds_parent_snapshot = sys.argv[1], sys.argv[2] == "True"
parent_table = nyala.connect(directory).create_table("t", pa.schema({"id": pa.int64()}), "id")
if holds_parent_snapshot:
    with parent_table.hold_snapshot():
        pass
if os.fork() == 0:
    child_table = nyala.connect(directory).open_table("t")
    with child_table.hold_snapshot():
        pass
    sys.exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


@timing_dependent_bug
def test_forked_child_hangs_at_exit(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, gateways=0)
    command = [sys.executable, "-B", "-W", "ignore", "-c", PROGRAM, cluster.directory, str(True)]
    environment = {**os.environ, "PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    process = subprocess.Popen(command, env=environment, start_new_session=True)
    try:
        assert_equal(0, process.wait(15))
        return
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        assert_equal(0, "still running after 15 s")
