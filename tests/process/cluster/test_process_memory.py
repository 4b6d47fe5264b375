"""The companion process and the heap prefaulter of a tablet server."""

import os
import re
import signal
import socket
from pathlib import Path

import pytest
from cluster_control import wait_until


def read_process_file(pid, name):
    """Returns the empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def has_memory(pid):
    return "VmRSS" in read_process_file(pid, "status")


def start_server(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="4GiB")
    node = cluster.get_node(cluster.list_node_names("tserver")[0])
    if re.search(r"lib[at]san", read_process_file(node["pid"], "maps")):
        pytest.skip("a sanitizer build has neither a companion process nor a prefaulter")
    return cluster, node


def test_sockets_of_a_killed_server_close_while_its_memory_is_still_held(create_cluster):
    _, node = start_server(create_cluster)
    command_line = read_process_file(node["pid"], "cmdline")
    [holder] = [
        int(path.name)
        for path in Path("/proc").glob("[0-9]*")
        if read_process_file(path.name, "comm") == "nyala-memory\n"
        and read_process_file(path.name, "cmdline") == command_line
    ]
    host, port = node["address"].rsplit(":", 1)

    def is_port_closed():
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) != 0

    assert not is_port_closed()
    os.kill(holder, signal.SIGSTOP)
    try:
        wait_until(lambda: "stopped" in read_process_file(holder, "status"))
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(is_port_closed)
        assert has_memory(holder)
    finally:
        os.kill(holder, signal.SIGCONT)
    wait_until(lambda: not has_memory(holder))


def test_prefaulter_takes_page_faults_once_the_server_is_large(create_cluster):
    cluster, node = start_server(create_cluster)
    pid = node["pid"]
    if "libmimalloc" not in read_process_file(pid, "maps"):
        pytest.skip("the prefaulter requires mimalloc")
    [thread] = [
        path.name
        for path in Path(f"/proc/{pid}/task").iterdir()
        if read_process_file(pid, f"task/{path.name}/comm") == "prefault\n"
    ]

    def count_minor_faults():
        return int(read_process_file(pid, f"task/{thread}/stat").split()[9])

    # One block of 31 MiB takes at least 15 faults, if all are of huge pages.
    expected_count = count_minor_faults() + 15
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        # Up to 1 GB of distinct text, until the heap grows into memory that it has never used.
        for first_id in range(0, 100_000, 500):
            if count_minor_faults() >= expected_count:
                break
            connection.execute(
                "INSERT INTO documents SELECT id, repeat(md5(id::text), 300)"
                " FROM generate_series(%s::int, %s::int) id",
                [first_id, first_id + 499],
            )
    assert count_minor_faults() >= expected_count
