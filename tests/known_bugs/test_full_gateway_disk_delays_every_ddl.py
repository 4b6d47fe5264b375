"""While one gateway's disk is full, every DDL statement on the other gateways takes over 16 s.

journal/bug-full-gateway-disk-delays-every-ddl.md has the cause.
"""

import subprocess
import time
from contextlib import suppress

import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug


def fill_file_system(path):
    with suppress(OSError), open(path, "wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_full_gateway_disk_delays_every_ddl(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, gateways=2)
    directory = cluster.directory / "gateway-1"
    cluster.stop_nodes("gateway-1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)
    try:
        cluster.start_nodes("gateway-1")
        fill_file_system(directory / "padding")
        session = cluster.open_connection()
        delayed_count = 0
        for index in range(4):
            start_time = time.monotonic()
            session.execute(f"CREATE TABLE t{index} (id int PRIMARY KEY)")
            delayed_count += time.monotonic() - start_time > 4
        assert_equal(
            "at most 1", "at most 1" if delayed_count <= 1 else f"{delayed_count} of 4 delayed"
        )
    finally:
        cluster.kill_nodes("gateway-1")
        subprocess.run(["umount", "--lazy", directory])
