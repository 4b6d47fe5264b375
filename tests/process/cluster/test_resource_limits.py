"""Servers under limits on file descriptors, threads and address space."""

import contextlib
import resource
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nyala
import pytest
from cluster_control import BUILD_DIRECTORY, fetch_page, wait_until
from faults.preload import preload_library, start_with_library
from process.cluster.checked_load import create_counters, run_checked_load, wait_until_healthy

DESCRIPTOR_LIMIT = 128
# RLIMIT_NPROC does not apply to root, and counts all processes of another user.
THREAD_LIMIT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>

int pthread_create(void* thread, void* attributes, void* function, void* argument) {
  if (access(TRIGGER_PATH, F_OK) == 0) return EAGAIN;
  int (*create_thread)(void*, void*, void*, void*) = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, function, argument);
}
"""


def restart_with_descriptor_limit(cluster, *names):
    cluster.stop_nodes(*names)
    command = [BUILD_DIRECTORY / "bin" / "nyala", "cluster", "start", "--dir", cluster.directory]
    script = f'ulimit -n {DESCRIPTOR_LIMIT} && exec "$@"'
    subprocess.run(["sh", "-c", script, "sh", *command, "--node", *names], check=True)


def get_process_ids(cluster):
    return {node["name"]: node["pid"] for node in cluster.get_status()["nodes"]}


def open_idle_clients_until_refusal(cluster, clients):
    """Each client keeps a connection to every tablet server. Returns the number of clients."""
    for client_count in range(DESCRIPTOR_LIMIT):
        clients.append(nyala.connect(cluster.directory, timeout_seconds=5))
        table = clients[-1].open_table("counters")
        try:
            table.scan().read_all()
        except nyala.Error:
            return client_count
    return DESCRIPTOR_LIMIT


def write_large_rows(connection, first_id):
    """Writes enough for new WAL segments."""
    connection.execute(
        "INSERT INTO documents SELECT id, (SELECT string_agg(md5(id || '.' || part), '')"
        " FROM generate_series(1, 300) part) FROM generate_series(%s::int, %s::int) id",
        [first_id, first_id + 499],
    )


def test_commands_without_threads_report_an_error(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    path = tmp_path / "orders.csv"
    path.write_text("id\n1\n")
    cluster.run_command("import", "--create", "--key", "id", "orders", path)
    with preload_library(cluster, f'#define TRIGGER_PATH "{path}"' + THREAD_LIMIT_SOURCE):
        for arguments in (
            ["import", "orders", path],
            ["export", "orders", tmp_path / "orders.parquet"],
            ["backup", tmp_path / "backup"],
        ):
            result = cluster.run_command(*arguments, check=False)
            assert result.returncode == 1
            assert "threads" in result.stderr
        cluster.run_command("cluster", "stop")


def test_restore_without_descriptors_leaves_no_staging_table(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
        cluster.run_command("backup", tmp_path / "backup", "notes")
        connection.execute("DROP TABLE notes")
    program = BUILD_DIRECTORY / "bin" / "nyala"
    command = [program, "restore", tmp_path / "backup", "--dir", cluster.directory]
    for limit in range(8, 1024, 2):
        result = subprocess.run(["prlimit", f"--nofile={limit}", *command], check=False)
        assert "nyala_restore" not in cluster.run_command("tables").stdout
        if result.returncode == 0:
            break
    assert limit > 8
    assert "notes" in cluster.run_command("tables").stdout


def test_clients_are_rejected_before_storage_and_peers_lack_descriptors(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    create_counters(cluster)
    names = cluster.list_node_names("tserver")
    restart_with_descriptor_limit(cluster, *names)
    with cluster.open_connection() as writer, contextlib.ExitStack() as stack:
        writer.execute("CREATE TABLE documents (id int PRIMARY KEY, body text) WITH (tablets = 6)")
        write_large_rows(writer, 0)
        process_ids = get_process_ids(cluster)

        clients = []
        stack.callback(clients.clear)
        assert 0 < open_idle_clients_until_refusal(cluster, clients) < DESCRIPTOR_LIMIT
        for name in names:
            host, port = cluster.get_node(name)["address"].rsplit(":", 1)
            for _ in range(DESCRIPTOR_LIMIT):
                stack.enter_context(socket.create_connection((host, int(port))))
        for first_id in range(500, 3000, 500):
            write_large_rows(writer, first_id)
        assert get_process_ids(cluster) == process_ids

        # A restarted peer gets its connections although clients do not.
        restart_with_descriptor_limit(cluster, names[0])
        wait_until_healthy(cluster)
        assert writer.execute("SELECT count(*) FROM documents").fetchone() == (3000,)
    with run_checked_load(cluster):
        wait_until_healthy(cluster)


def test_servers_recover_in_place_from_a_time_without_any_descriptor(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    servers = [node for node in cluster.get_status()["nodes"] if node["role"] != "gateway"]
    process_ids = get_process_ids(cluster)
    with cluster.open_connection() as writer:
        writer.execute("CREATE TABLE documents (id int PRIMARY KEY, body text) WITH (tablets = 6)")
        writer.execute("INSERT INTO documents SELECT generate_series(-100, -1), ''")
        limits = resource.prlimit(servers[0]["pid"], resource.RLIMIT_NOFILE)
        for server in servers:
            resource.prlimit(server["pid"], resource.RLIMIT_NOFILE, (1, limits[1]))

        def has_segment_error(server):
            with open(server["log_path"]) as log:
                return "cannot prepare a WAL segment" in log.read()

        with ThreadPoolExecutor(1) as pool:
            write = pool.submit(write_large_rows, writer, 0)
            wait_until(lambda: any(map(has_segment_error, servers)))
            for server in servers:
                resource.prlimit(server["pid"], resource.RLIMIT_NOFILE, limits)
            write.result()
        assert writer.execute("SELECT count(*) FROM documents").fetchone() == (600,)
    assert get_process_ids(cluster) == process_ids
    wait_until_healthy(cluster)
    cluster.run_command("check")


@pytest.mark.parametrize("is_lasting", [False, True])
def test_a_server_that_is_rejected_memory_waits_and_then_restarts(create_cluster, is_lasting):
    cluster = create_cluster(masters=1, tservers=1, memory_limit=512 << 20)
    node = cluster.get_node("tserver-0")
    log_path = Path(node["log_path"])
    with cluster.open_connection() as connection, ThreadPoolExecutor(1) as pool:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        write_large_rows(connection, 0)
        limits = resource.prlimit(node["pid"], resource.RLIMIT_AS)
        # This is enough for a new process, but less than the running one has reserved.
        resource.prlimit(node["pid"], resource.RLIMIT_AS, (1 << 30, limits[1]))
        insert = "INSERT INTO documents VALUES (-1, repeat('x', 15000000))"
        write = pool.submit(connection.execute, insert)
        wait_until(lambda: "out of memory: waiting" in log_path.read_text())
        if not is_lasting:
            resource.prlimit(node["pid"], resource.RLIMIT_AS, limits)
        write.result()
        assert connection.execute("SELECT count(*) FROM documents").fetchone() == (501,)
    assert ("out of memory: restarting" in log_path.read_text()) == is_lasting
    assert cluster.get_node("tserver-0")["pid"] == node["pid"]


def test_servers_keep_working_when_no_thread_can_start(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    trigger_path = cluster.scratch_directory / "refuse-threads"
    names = ("master-0", "tserver-0")
    for name in names:
        cluster.stop_nodes(name)
        source = f'#define TRIGGER_PATH "{trigger_path}"' + THREAD_LIMIT_SOURCE
        start_with_library(cluster, name, source)
    trigger_path.touch()
    with cluster.open_connection() as connection, ThreadPoolExecutor(8) as pool:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        write_large_rows(connection, 0)
        assert connection.execute("SELECT count(body) FROM documents").fetchone() == (500,)
        addresses = [cluster.get_node(name)["http_address"] for name in names] * 20
        assert None not in pool.map(lambda address: fetch_page(address, "/health")[0], addresses)


@pytest.mark.parametrize("name", ["master-0", "tserver-0"])
def test_a_start_is_repeated_after_resource_errors(create_cluster, name):
    cluster = create_cluster(masters=1, tservers=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        cluster.stop_nodes(name)
        # Reading a directory gives an I/O error.
        (path,) = Path(cluster.get_node(name)["data_directory"]).rglob("ceiling")
        saved_path = path.rename(path.with_suffix(".saved"))
        path.mkdir()
        cluster.start_nodes(name, wait=False)
        node = cluster.get_node(name)
        log_path = Path(node["log_path"])
        wait_until(lambda: "repeating the start" in log_path.read_text())
        limits = resource.prlimit(node["pid"], resource.RLIMIT_NOFILE)
        resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (3, limits[1]))
        wait_until(lambda: "Too many open files" in log_path.read_text())
        path.rmdir()
        saved_path.rename(path)
        resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, limits)
        wait_until_healthy(cluster)
        assert connection.execute("TABLE t").fetchall() == [(1,)]
        assert cluster.get_node(name)["pid"] == node["pid"]
