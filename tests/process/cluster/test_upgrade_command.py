"""`nyala upgrade` on a cluster of one release. rolling_upgrade_test.cc simulates two."""

import json

from cluster_control import run_nyala, wait_until


def test_status_shows_the_release_of_every_process(cluster):
    release = run_nyala("--version").stdout.split()[1]
    expected = {node["address"]: release for node in cluster.get_status()["nodes"]}

    def get_releases():
        status = json.loads(cluster.run_command("upgrade", "status", "--json").stdout)
        return {
            process["address"]: process.get("version", {}).get("release")
            for process in status["processes"]
        }

    wait_until(lambda: get_releases() == expected)
    for command in (["status"], ["upgrade", "status"], ["upgrade", "finalize"]):
        output = cluster.run_command(*command).stdout
        assert f"; release {release} on " in output
        assert "rolled back" not in output
