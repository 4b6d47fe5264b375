"""A tablet server whose WAL and replicas are on separate file systems."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import nyala
import pytest
from cluster_control import fetch_page, wait_until
from faults.disks import mount_file_system, mount_tmpfs
from faults.preload import start_with_library
from process.cluster.checked_load import get_cluster_status, wait_until_healthy

# More than the threads of a server for scans.
SCAN_COUNT = 40
# Blocks these calls on the file system of HANG_PATH while that file exists.
HANGING_SOURCE = """
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(int descriptor) {
  struct stat file, trigger;
  fstat(descriptor, &file);
  while (stat(HANG_PATH, &trigger) == 0 && trigger.st_dev == file.st_dev) usleep(10000);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  wait_for_disk(descriptor);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  wait_for_disk(descriptor);
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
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


@pytest.mark.usefixtures("mount_namespace")
def test_a_hung_disk_stops_only_its_replicas(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.stop_cluster()
    disks = [cluster.scratch_directory / name for name in ("disk1", "disk2")]
    with ExitStack() as stack:
        for disk in disks:
            disk.mkdir()
            stack.enter_context(mount_tmpfs(disk, "2g"))
        cluster.start_cluster(f"--tserver-flag=--replica-directories={disks[0]}")
        client = nyala.connect(cluster.directory, timeout_seconds=120)

        def create_table(name):
            connection = cluster.open_connection()
            connection.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY) WITH (tablets = 1)")
            connection.execute(
                f"INSERT INTO {name} SELECT generate_series(1, 50000) * 7919 % 50021"
            )
            return client.open_table(name)

        def count_rows(table):
            return table.scan().read_all().num_rows

        hung_table = create_table("hung")
        cluster.stop_cluster()
        hang_path = disks[0] / "hang"
        cluster.start_cluster(f"--tserver-flag=--replica-directories={disks[0]},{disks[1]}")
        cluster.stop_nodes("tserver-0")
        start_with_library(cluster, "tserver-0", f'#define HANG_PATH "{hang_path}"{HANGING_SOURCE}')
        healthy_table = create_table("healthy")
        assert [len(list_replicas(disk)) for disk in disks] == [1, 1]

        executor = stack.enter_context(ThreadPoolExecutor(SCAN_COUNT))
        hang_path.touch()
        try:
            scans = [executor.submit(count_rows, hung_table) for _ in range(SCAN_COUNT)]
            address = cluster.get_node("tserver-0")["http_address"]
            wait_until(lambda: "replicas have failed" in str(fetch_page(address, "/health")))
            healthy_table.create_writer(1).insert({"id": [-1]}, sequence=1)
            assert count_rows(healthy_table) == 50001
        finally:
            hang_path.unlink()
        assert [scan.result() for scan in scans] == [50000] * SCAN_COUNT
        wait_until_healthy(cluster)
        assert count_rows(hung_table) == 50000
        cluster.stop_cluster()
