"""`nyala gateway` deletes only the files of a gateway that has stopped."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster_control import run_nyala


def run_gateway_command(action, directory):
    start_flags = ["--masters=127.0.0.1:1", f"--password-file={directory}-password"]
    flags = start_flags if action == "start" else []
    return run_nyala(
        "gateway", action, "--data-directory", directory, *flags, check=False, timeout=60
    )


@pytest.mark.parametrize("action", ["start", "stop"])
@pytest.mark.parametrize("file_name", ["identity", "PG_VERSION"])
def test_a_foreign_data_directory_is_rejected(tmp_path, action, file_name):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / file_name).write_text("18")
    result = run_gateway_command(action, tmp_path)
    assert result.returncode != 0
    assert "not the data directory of a gateway" in result.stderr
    assert (tmp_path / "data" / file_name).read_text() == "18"


def test_a_gateway_rejects_the_directory_of_a_server(cluster):
    result = run_gateway_command("start", cluster.directory / "master-0")
    assert "data directory of a master or tablet server" in result.stderr
    assert not (cluster.directory / "master-0" / "data").exists()


def test_a_gateway_that_runs_under_another_path_keeps_its_files(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    directory, new_directory = cluster.directory / "gateway-0", cluster.directory / "moved"
    directory.rename(new_directory)
    result = run_gateway_command("stop", new_directory)
    new_directory.rename(directory)
    assert "is in use by a gateway" in result.stderr
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE t (id int PRIMARY KEY)")


@pytest.mark.skipif(os.geteuid() != 0, reason="starting a process as another user needs root")
def test_root_stops_the_gateway_of_another_user(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    directory = cluster.directory / "gateway-0"
    arguments = Path(f"/proc/{cluster.get_node('gateway-0')['pid']}/cmdline").read_text()
    cluster.stop_nodes("gateway-0")
    # Other users may be unable to read the build, so a process with the postmaster's arguments
    # replaces it.
    user_id = 65534
    (directory / "data").mkdir()
    for name in ("nyala.so", "PG_VERSION"):
        (directory / "data" / name).touch()
    shutil.chown(directory / "data", user_id)
    command = ["sh", "-c", "echo; read line", *arguments.rstrip("\0").split("\0")]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, user=user_id, cwd="/", **pipes) as process:
        process.stdout.readline()
        assert run_gateway_command("stop", directory).returncode == 0
        assert process.wait(timeout=30) in (-signal.SIGINT, -signal.SIGKILL)
    assert not (directory / "data").exists()
