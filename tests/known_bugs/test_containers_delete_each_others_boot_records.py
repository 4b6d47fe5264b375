"""Servers in two containers that share the host's runtime directory delete each other's boot
records.

journal/bug-containers-delete-each-others-boot-records.md has the cause.
"""

import socket
import subprocess
import tempfile
import time
from pathlib import Path

from cluster_control import BUILD_DIRECTORY, poll_until, run_nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

ROLES = ("master", "tserver")


def reserve_addresses(count):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()
    return addresses


@timing_dependent_bug
def test_containers_delete_each_others_boot_records():
    addresses = reserve_addresses(6)
    master_list = ",".join(addresses[:3])
    processes = []

    def start_hosts(host_count):
        for role_index, role in enumerate(ROLES):
            for host in range(host_count):
                volume = Path(scratch_directory) / f"volume-{role}-{host}"
                volume.mkdir(exist_ok=True)
                data_directory = mount_point / role
                runtime_directory = f"{tmpfs_directory}/host-{host}{''}"
                script = (
                    f"mount -t tmpfs none {mount_point} && mkdir {data_directory} && mount"
                    f" --bind {volume} {data_directory} && "
                    f"exec {BUILD_DIRECTORY}/bin/nyala-{role} --data-directory"
                    f" {data_directory} --threads 2 "
                    f"--runtime-directory {runtime_directory} --listen"
                    f" {addresses[3 * role_index + host]} "
                    f"--masters {master_list} {'--memory-limit 1GiB' if role == 'tserver' else ''}"
                )
                processes.append(
                    subprocess.Popen(
                        ["unshare", "--mount", "sh", "-c", script], stderr=subprocess.DEVNULL
                    )
                )
            time.sleep(1)

    def kill_processes():
        while processes:
            processes[-1].kill()
            processes.pop().wait()

    with (
        tempfile.TemporaryDirectory() as scratch_directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as tmpfs_directory,
    ):
        mount_point = Path(scratch_directory) / "container"
        mount_point.mkdir()
        try:
            start_hosts(3)
            assert poll_until(
                lambda: (
                    run_nyala("status", "--masters", master_list, check=False).stdout.count(
                        " live "
                    )
                    == 3
                )
            )
            kill_processes()
            time.sleep(1)
            start_hosts(2)
            time.sleep(5)
            result = run_nyala("status", "--masters", master_list, check=False)
            print(result.stderr)
            assert_equal({"has_leader": True}, {"has_leader": result.returncode == 0})
        finally:
            kill_processes()
