"""Flags, credentials, HTTP endpoints and the web console."""

import contextlib
import json
import subprocess

import pytest
from cluster_control import BUILD_DIRECTORY, fetch_page, run_nyala, wait_until


@contextlib.contextmanager
def run_server(program, *arguments):
    with subprocess.Popen([BUILD_DIRECTORY / "bin" / program, *arguments]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_every_server_has_health_and_metrics(cluster):
    password = cluster.get_status()["http_password"]
    for node in cluster.get_status()["nodes"]:
        if node["role"] == "gateway":
            continue
        assert fetch_page(node["http_address"], "/health") == (200, "ready\n")
        status, metrics = fetch_page(node["http_address"], "/metrics", password)
        assert status == 200
        assert "# TYPE nyala_wal_write_seconds histogram" in metrics
        assert fetch_page(node["http_address"], "/absent", password)[0] == 404
        for path in ("/", "/metrics", "/api/tables"):
            assert fetch_page(node["http_address"], path)[0] == 401


def test_a_server_without_a_password_answers_only_loopback_names(free_addresses, tmp_path):
    address, http_address = free_addresses
    flags = ("--listen", address, "--masters", address, "--http", http_address)
    with run_server("nyala-master", "--data-directory", tmp_path, *flags):
        wait_until(lambda: fetch_page(http_address, "/metrics")[0] == 200)
        assert fetch_page(http_address, "/metrics", Host="example.com")[0] == 403


def test_every_master_serves_the_console_data(cluster):
    password = cluster.get_status()["http_password"]
    for name in cluster.list_node_names("master"):
        status, body = fetch_page(cluster.get_node(name)["http_address"], "/api/status", password)
        assert status == 200
        assert len(json.loads(body)["servers"]) == 3


def test_a_configured_master_enforces_credentials_and_the_http_password(free_addresses, tmp_path):
    address, http_address = free_addresses
    secrets = tmp_path / "secrets"
    run_nyala("credentials", "create", secrets)
    assert run_nyala("credentials", "create", secrets, check=False).returncode == 1
    run_nyala("credentials", "issue", secrets, "--role=read-only", "--output", tmp_path / "analyst")
    run_nyala("credentials", "create", tmp_path / "foreign")
    (tmp_path / "master.conf").write_text(
        f'data-directory = "{tmp_path}/data"\nlisten = "{address}"\nmasters = "{address}"\n'
        f'http = "{http_address}"\ncredentials = "{secrets}/server"\n'
        f'http-password-file = "{secrets}/http_password"\n'
    )

    def run_as(credentials, *arguments):
        return run_nyala(
            *arguments, "--masters", address, "--credentials", credentials, check=False
        )

    with run_server("nyala-master", "--config", tmp_path / "master.conf") as master:
        wait_until(lambda: fetch_page(http_address, "/health")[0] == 200)
        assert run_as(tmp_path / "analyst", "tables").returncode == 0
        assert "PERMISSION_DENIED" in run_as(tmp_path / "analyst", "recover").stderr
        assert run_as(secrets / "admin", "recover").returncode == 0
        assert "PERMISSION_DENIED" in run_as(tmp_path / "foreign" / "admin", "tables").stderr

        for password, expected in (
            ((secrets / "http_password").read_text().strip(), 200),
            ("", 401),
        ):
            assert fetch_page(http_address, "/api/tables", password)[0] == expected
        assert fetch_page(http_address, "/metrics")[0] == 401
        master.terminate()
        assert master.wait(60) == 0


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        (["--listen={address}", "--http=0.0.0.0:{port}"], "--http-password-file"),
        (["--listen=0.0.0.0:{port}"], "--advertise"),
        (["--listen=0.0.0.0:{port}", "--advertise={address}"], "insecure"),
    ],
)
def test_an_open_address_needs_authentication(free_addresses, tmp_path, flags, expected):
    address, http_address = free_addresses
    flags = [flag.format(address=address, port=http_address.split(":")[1]) for flag in flags]
    command = [BUILD_DIRECTORY / "bin" / "nyala-master", "--masters", address, *flags]
    result = subprocess.run(
        [*command, "--data-directory", tmp_path], capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 1
    assert expected in result.stderr
