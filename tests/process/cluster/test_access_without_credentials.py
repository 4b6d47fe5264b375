"""A server on loopback without credentials serves only its own user."""

import os
import socket
import subprocess
import sys

import psycopg
import pytest
from cluster_control import PYTHON_DIRECTORY, fetch_page, run_nyala, wait_until
from process.cluster.test_server_interfaces import run_server

OTHER_USER_ID = 65534

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


def run_master(directory, addresses, *flags):
    address, http_address = addresses
    flags += ("--listen", address, "--masters", address, "--http", http_address)
    return run_server("nyala-master", "--data-directory", directory / "master", *flags)


def list_tables_as_other_user(address):
    # The user may be unable to read the build, so the package is loaded first.
    script = f"import nyala, os; os.setuid({OTHER_USER_ID}); "
    command = [sys.executable, "-c", script + f"nyala.connect(masters='{address}').list_tables()"]
    environment = {**os.environ, "PYTHONPATH": str(PYTHON_DIRECTORY)}
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


def fetch_status_as_other_user(address, path):
    os.seteuid(OTHER_USER_ID)
    try:
        connection = socket.socket()
    finally:
        os.seteuid(0)
    host, port = address.split(":")
    with connection:
        connection.connect((host, int(port)))
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n".encode())
        return int(connection.makefile().readline().split()[1])


def test_another_user_is_rejected(free_addresses, tmp_path):
    address, http_address = free_addresses
    with run_master(tmp_path, free_addresses):
        wait_until(lambda: fetch_page(http_address, "/health")[0] == 200)
        run_nyala("tables", "--masters", address)
        assert fetch_page(http_address, "/")[0] == 200
        assert "serves only its own user" in list_tables_as_other_user(address).stderr
        assert fetch_status_as_other_user(http_address, "/api/tables") == 403
        assert fetch_status_as_other_user(http_address, "/metrics") == 200


def test_an_insecure_server_serves_another_user(free_addresses, tmp_path):
    address, http_address = free_addresses
    with run_master(tmp_path, free_addresses, "--insecure"):
        wait_until(lambda: fetch_page(http_address, "/health")[0] == 200)
        assert list_tables_as_other_user(address).returncode == 0
        assert fetch_status_as_other_user(http_address, "/") == 200


def test_a_gateway_that_root_starts_is_served(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.stop_cluster()
    master = cluster.get_node("master-0")
    port = cluster.get_node("gateway-0")["address"].split(":")[1]
    directory_flag, password_path = f"--data-directory={tmp_path}/gateway", tmp_path / "password"
    flags = ("--masters", master["address"], "--port", port, "--password-file", password_path)
    with run_master(tmp_path, (master["address"], master["http_address"])):
        try:
            run_nyala("gateway", "start", directory_flag, *flags)
            password = password_path.read_text().strip()
            psycopg.connect(f"postgresql://postgres:{password}@127.0.0.1:{port}/nyala").close()
        finally:
            run_nyala("gateway", "stop", directory_flag)
