"""A server leaves a directory of an earlier release unchanged until its cluster is upgraded."""

import socket
import struct

import pytest
from cluster_control import wait_until
from compatibility.stored_table import NODE_NAMES
from compatibility.test_stored_data import extract_fixture


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def start_waiting_node(cluster, name):
    cluster.start_nodes(name, wait=False)
    wait_for_log(cluster, name, "stays unchanged until")


def wait_for_log(cluster, name, text):
    (log_path,) = cluster.directory.rglob(f"{name}.log")
    wait_until(lambda: text in log_path.read_text())


def read_directory_version(cluster, name):
    return struct.unpack_from("<4sI", (cluster.directory / name / "identity").read_bytes())[1]


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("name", NODE_NAMES)
def test_a_server_that_is_upgraded_alone_changes_no_file(create_cluster, name, version):
    cluster = extract_fixture(create_cluster, version)
    expected_files = read_files(cluster.directory / name)
    start_waiting_node(cluster, name)
    cluster.stop_nodes(name)
    assert read_files(cluster.directory / name) == expected_files


def test_a_server_names_the_release_of_an_older_master(create_cluster):
    cluster = extract_fixture(create_cluster, "0.4.0")
    host, port = cluster.get_node("master-0")["address"].split(":")
    with socket.create_server((host, int(port))) as listener:
        listener.settimeout(120)
        cluster.start_nodes("tserver-0", wait=False)
        with listener.accept()[0] as connection:
            connection.sendall(struct.pack("<4sHBB", b"NYAL", 4, 1, 0))
            wait_for_log(cluster, "tserver-0", "the peer runs Nyala 0.4, which cannot run beside")


def test_the_operator_can_force_a_master_whose_tablet_servers_are_lost(create_cluster):
    cluster = extract_fixture(create_cluster, "0.4.0")
    stored_version = read_directory_version(cluster, "master-0")
    start_waiting_node(cluster, "master-0")
    assert "converts its data directory" in cluster.run_command("upgrade", "force").stdout
    wait_until(lambda: read_directory_version(cluster, "master-0") > stored_version)
    assert "no master answers" in cluster.run_command("upgrade", "force", check=False).stderr
