"""nyala cluster start, status and stop."""

import json
import os
import shutil
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_control import Cluster, run_nyala

SMALL = {"masters": 1, "tservers": 1, "gateways": 0}


def get_pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.get_status()["nodes"]}


def get_port(node):
    return int(node["address"].rsplit(":", 1)[1])


def test_status_describes_the_default_cluster(cluster):
    status = cluster.get_status()
    roles = [node["role"] for node in status["nodes"]]
    assert roles == ["master"] * 3 + ["tserver"] * 3 + ["gateway"]
    for node in status["nodes"]:
        assert Path(f"/proc/{node['pid']}").exists()
        assert Path(node["data_directory"]).is_dir()
        assert node["address"].startswith("127.0.0.1:")
    with cluster.open_connection() as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_only_the_owner_can_read_data_and_secrets(cluster):
    for path in cluster.directory.iterdir():
        if path.is_dir():
            assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_stop_keeps_the_data_and_start_restarts_only_stopped_nodes(create_cluster):
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY)")
        connection.execute("INSERT INTO events SELECT generate_series(1, 100)")
    dsn = cluster.get_dsn()
    cluster.stop_cluster()
    assert set(get_pids(cluster).values()) == {None}
    cluster.start_cluster()

    before = get_pids(cluster)
    killed = {"master-0", "tserver-1", "gateway-0"}
    for name in killed:
        os.kill(before[name], signal.SIGKILL)
    cluster.start_cluster()
    after = get_pids(cluster)
    assert {name for name in before if before[name] != after[name]} == killed
    assert None not in after.values()
    assert cluster.get_dsn() == dsn
    with cluster.open_connection() as connection:
        assert connection.execute("SELECT count(*) FROM events").fetchone() == (100,)


def test_start_and_stop_handle_a_paused_node(create_cluster):
    cluster = create_cluster(masters=1, gateways=0)
    cluster.pause_nodes("tserver-0")
    cluster.start_cluster()
    cluster.stop_cluster()
    assert set(get_pids(cluster).values()) == {None}


def test_a_reused_process_id_is_not_signalled(create_cluster):
    cluster = create_cluster(**SMALL)
    cluster.kill_nodes("tserver-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        pid_path = cluster.directory / "run" / "tserver-0.pid"
        pid_path.write_text(" ".join([str(unrelated.pid), *pid_path.read_text().split()[1:]]))
        assert get_pids(cluster)["tserver-0"] is None
        cluster.stop_cluster()
        assert unrelated.poll() is None


def test_a_copy_of_a_running_cluster_owns_no_process(create_cluster, tmp_path):
    cluster = create_cluster(**SMALL)
    shutil.copy(cluster.directory / "cluster.json", tmp_path)
    shutil.copytree(cluster.directory / "run", tmp_path / "run")
    Cluster(tmp_path).stop_cluster()
    assert None not in get_pids(cluster).values()


def test_clusters_that_start_at_once_get_distinct_ports(create_cluster):
    with ThreadPoolExecutor(6) as pool:
        clusters = list(pool.map(lambda _: create_cluster(**SMALL), range(6)))
    ports = [get_port(node) for cluster in clusters for node in cluster.get_status()["nodes"]]
    assert len(set(ports)) == 12


def test_base_port_is_used_and_a_busy_port_is_reported(create_cluster, tmp_path):
    reserving_cluster = create_cluster(**SMALL)
    base_port = get_port(reserving_cluster.get_node("master-0"))
    result = run_nyala("cluster", "start", "--dir", tmp_path, "--base-port", base_port, check=False)
    assert result.returncode == 1
    assert f"{base_port} is not available" in result.stderr

    reserving_cluster.stop_cluster()
    cluster = create_cluster(base_port=base_port, **SMALL)
    assert [get_port(node) for node in cluster.get_status()["nodes"]] == [base_port, base_port + 2]


def test_a_failed_start_names_the_cause_and_leaves_no_process(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.stop_cluster()
    with socket.create_server(("127.0.0.1", get_port(cluster.get_node("master-0")))):
        result = cluster.run_command("cluster", "start", check=False)
    assert result.returncode == 1
    assert "master-0 exited while starting" in result.stderr
    assert "in use" in result.stderr
    assert set(get_pids(cluster).values()) == {None}


def test_invalid_requests_say_what_to_do(create_cluster, tmp_path):
    def get_error(directory, *arguments):
        result = run_nyala(*arguments, "--dir", directory, check=False)
        assert result.returncode != 0
        return result.stderr

    assert "nyala cluster start --dir" in get_error(tmp_path, "cluster", "status")
    assert "between 1 and" in get_error(tmp_path, "cluster", "start", "--tservers=0")
    assert "at least 256 MiB" in get_error(tmp_path, "cluster", "start", "--memory-limit=255MiB")
    assert list(tmp_path.iterdir()) == []

    cluster = create_cluster(masters=1, tservers=2, gateways=0)
    assert "cannot shrink" in get_error(cluster.directory, "cluster", "start", "--tservers=1")
    assert "tserver-1" in get_error(cluster.directory, "cluster", "stop", "--node=tserver-9")
    cluster.stop_cluster()
    assert "nyala cluster start --dir" in get_error(cluster.directory, "tables")
    assert "HOST:PORT" in run_nyala("tables", "--masters=localhost", check=False).stderr
    layout = json.loads((cluster.directory / "cluster.json").read_text())
    (tmp_path / "cluster.json").write_text(json.dumps({**layout, "format_version": 99}))
    assert "upgrade Nyala" in get_error(tmp_path, "cluster", "start")
