"""A dead server's replicas are never rebuilt on servers that have rebooted at any time since the
table was created.

journal/bug-repair-never-ends-after-earlier-reboot.md has the cause.
"""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

from cluster_control import BUILD_DIRECTORY, poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

IS_UPGRADE = "--upgrade" in sys.argv
GRACE_SECONDS = 5


@timing_dependent_bug
def test_repair_never_ends_after_earlier_reboot(create_cluster):
    first_build_directory = Path(os.environ["NYALA_0_2_0_BUILD"]) if IS_UPGRADE else BUILD_DIRECTORY
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory:
        os.environ["NYALA_RUNTIME_DIRECTORY"] = runtime_directory
        cluster = create_cluster(
            f"--master-flag=--repair-grace-seconds={GRACE_SECONDS}",
            tservers=4,
            build_directory=first_build_directory,
        )

        def get_cluster_status():
            return json.loads(cluster.run_command("status", "--json").stdout)

        cluster.open_connection().execute("CREATE TABLE t (id int PRIMARY KEY)")
        cluster.run_command("cluster", "stop")
        for boot_record in Path(runtime_directory).iterdir():
            boot_record.unlink()  # As a reboot does.
        cluster.build_directory = BUILD_DIRECTORY
        cluster.run_command("cluster", "start")
        cluster.open_connection().execute("INSERT INTO t SELECT generate_series(1, 1000)")
        time.sleep(10)
        assert poll_until(lambda: not get_cluster_status().get("problems"))

        cluster.kill_nodes("tserver-3")
        time.sleep(GRACE_SECONDS)
        poll_until(
            lambda: get_cluster_status()["health"]["under_replicated_count"] == 0, timeout=60
        )
        print(cluster.run_command("status").stdout)
        assert_equal(
            {"under_replicated_count": 0},
            {"under_replicated_count": get_cluster_status()["health"]["under_replicated_count"]},
        )
