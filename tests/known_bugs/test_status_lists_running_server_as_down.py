"""After a tablet server has started once without its disk mounted, `nyala status` reports it as
down for good.

journal/bug-status-lists-running-server-as-down.md has the cause.
"""

import json
import shutil
import time

from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_status_lists_running_server_as_down(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=5")

    def list_problems():
        status = json.loads(cluster.run_command("status", "--json").stdout)
        return [problem["description"] for problem in status.get("problems", [])]

    cluster.open_connection().execute("CREATE TABLE t (id int PRIMARY KEY)")
    data_directory = cluster.directory / "tserver-0"
    cluster.stop_nodes("tserver-0")
    unmounted_directory = data_directory.rename(cluster.scratch_directory / "disk")
    cluster.start_nodes("tserver-0")
    cluster.stop_nodes("tserver-0")
    shutil.rmtree(data_directory)
    unmounted_directory.rename(data_directory)
    cluster.start_nodes("tserver-0")
    time.sleep(10)
    poll_until(lambda: not list_problems(), timeout=20)
    assert_equal([], list_problems())
