"""A tablet server whose WAL and replicas are on separate file systems."""

from pathlib import Path

import nyala
import pytest
from cluster_control import fetch_page, wait_until
from faults.disks import mount_file_system, mount_tmpfs
from faults.preload import start_with_library
from process.cluster.checked_load import get_cluster_status, wait_until_healthy

HANGING_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>

int statvfs(const char* path, void* result) {
  char trigger_path[4096];
  snprintf(trigger_path, sizeof trigger_path, "%s/hang", path);
  while (access(trigger_path, F_OK) == 0) usleep(10000);
  return ((int (*)(const char*, void*))dlsym(RTLD_NEXT, "statvfs"))(path, result);
}
"""


def list_replicas(directory):
    return list(Path(directory).glob("replicas-*/replicas/*"))


@pytest.mark.usefixtures("mount_namespace")
def test_replicas_move_to_a_new_disk_and_survive_its_absence(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(
        "CREATE TABLE events (id bigint PRIMARY KEY) WITH (tablets = 1)"
    )
    table = nyala.connect(cluster.directory, timeout_seconds=120).open_table("events")
    # So many producers have their records in files, which TRUNCATE takes to the WAL's disk.
    timestamps = [
        table.create_writer(key).insert({"id": [key]}, sequence=1).commit_timestamp
        for key in range(1, 101)
    ]
    cluster.stop_cluster()
    mount = cluster.scratch_directory / "disk"
    mount.mkdir()
    with mount_tmpfs(mount, "2g"):
        directory = mount / "nyala"
        directory.mkdir()
        cluster.start_cluster(f"--tserver-flag=--replica-directories={directory}")
        data_directory = cluster.get_node("tserver-0")["data_directory"]
        wait_until(lambda: not list_replicas(data_directory))
        assert len(list_replicas(directory)) == 1

        with mount_file_system(mount, "-t", "tmpfs", "-o", "ro", "tmpfs"):
            wait_until(
                lambda: f"disk {directory} of" in str(get_cluster_status(cluster)["problems"])
            )
        wait_until_healthy(cluster)
        assert table.scan().read_all().num_rows == 100
        cluster.open_connection().execute("TRUNCATE events")
        assert (
            table.create_writer(1).insert({"id": [1]}, sequence=1).commit_timestamp == timestamps[0]
        )
        assert table.scan().read_all().num_rows == 0
        cluster.stop_cluster()


def test_the_directory_of_another_server_is_rejected(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.stop_cluster()
    directory = cluster.scratch_directory / "master"
    cluster.save_disk("master-0", directory)
    flag = f"--tserver-flag=--replica-directories={directory}"
    assert cluster.run_command("cluster", "start", flag, check=False).returncode != 0
    log = Path(cluster.get_node("tserver-0")["log_path"]).read_text()
    assert f"{directory} is the data directory of another server" in log


def test_a_disk_that_hangs_makes_its_server_count_as_hung(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.stop_cluster()
    directory = cluster.scratch_directory / "disk"
    directory.mkdir()
    cluster.start_cluster(f"--tserver-flag=--replica-directories={directory}")
    cluster.stop_nodes("tserver-0")
    start_with_library(cluster, "tserver-0", HANGING_SOURCE)
    address = cluster.get_node("tserver-0")["http_address"]
    (directory / "hang").touch()
    try:
        wait_until(lambda: "the disk hangs" in str(fetch_page(address, "/health")))
    finally:
        (directory / "hang").unlink()
    wait_until_healthy(cluster)
