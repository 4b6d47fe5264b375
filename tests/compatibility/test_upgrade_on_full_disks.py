"""The first start after an upgrade creates the timestamp tablet without any free space."""

import os
import shutil
from contextlib import ExitStack

import nyala
import pytest
from compatibility.stored_table import NODE_NAMES
from compatibility.test_stored_data import extract_fixture, start_servers
from faults.disks import fill_disk, mount_tmpfs


def move_to_full_disk(cluster, name, mounts):
    directory, saved_directory = cluster.directory / name, cluster.scratch_directory / name
    directory.rename(saved_directory)
    directory.mkdir()
    mounts.enter_context(mount_tmpfs(directory, "100m"))
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
    # With second links, removing a file frees nothing, as when another writer takes the space.
    links = directory / "links"
    shutil.copytree(directory, links, copy_function=os.link, ignore=shutil.ignore_patterns("links"))
    fill_disk(directory)


@pytest.mark.parametrize("full_names", [["tserver-0"], ["master-0"], NODE_NAMES], ids="+".join)
def test_full_servers_serve_reads_and_drops(mount_namespace, create_cluster, full_names):
    cluster = extract_fixture(create_cluster, "0.4.0")
    with ExitStack() as mounts:
        for name in full_names:
            move_to_full_disk(cluster, name, mounts)
        for _ in range(2):
            cluster.kill_nodes(*NODE_NAMES)
            start_servers(cluster)
            table = nyala.connect(cluster.directory, timeout_seconds=20).open_table("stored")
            assert table.scan().read_all().num_rows == 9091
        # Full masters accept no DDL.
        if "master-0" not in full_names:
            cluster.start_cluster()
            cluster.open_connection().execute("DROP TABLE stored CASCADE")
