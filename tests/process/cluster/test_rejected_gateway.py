"""`nyala gateway start` fails with the reason if the masters reject the gateway."""

import socketserver
import struct
import threading
from contextlib import contextmanager, suppress

import pytest
from cluster_control import run_nyala


class OldMasterHandler(socketserver.BaseRequestHandler):
    """Sends the greeting of version 0.4.0."""

    def handle(self):
        with suppress(OSError):
            self.request.sendall(struct.pack("<4sHBB", b"NYAL", 4, 1, 0))
            while self.request.recv(1024):
                pass


@contextmanager
def run_old_master():
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), OldMasterHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def try_gateway_start(cluster, master_addresses, credentials_directory):
    cluster.stop_nodes("gateway-0")
    directory_flag = f"--data-directory={cluster.scratch_directory}/gateway"
    try:
        return run_nyala(
            *("gateway", "start", directory_flag, f"--masters={','.join(master_addresses)}"),
            f"--credentials={credentials_directory}",
            f"--password-file={cluster.directory}/credentials/gateway_password",
            f"--port={cluster.get_node('gateway-0')['address'].rsplit(':', 1)[1]}",
            check=False,
            # The command itself waits for 300 s.
            timeout=120,
        )
    finally:
        run_nyala("gateway", "stop", directory_flag)


@pytest.mark.parametrize("is_foreign", [False, True])
def test_the_start_fails_with_rejected_credentials(create_cluster, tmp_path, is_foreign):
    cluster = create_cluster(masters=1, tservers=1)
    if is_foreign:
        run_nyala("credentials", "create", tmp_path)
    else:
        authority = cluster.directory / "credentials"
        run_nyala(
            "credentials", "issue", authority, "--role=read-only", f"--output={tmp_path}/admin"
        )
    result = try_gateway_start(cluster, cluster.get_status()["masters"], tmp_path / "admin")
    expected = "not a server of the cluster" if is_foreign else "requires admin credentials"
    assert result.returncode != 0 and expected in result.stderr


def test_the_start_fails_if_most_masters_run_an_earlier_release(create_cluster):
    cluster = create_cluster(masters=3, tservers=1)
    credentials_directory = cluster.directory / "credentials" / "admin"
    with run_old_master() as old_address:
        result = try_gateway_start(cluster, [old_address], credentials_directory)
        assert result.returncode != 0 and "the peer runs Nyala 0.4" in result.stderr

        addresses = [old_address, *cluster.get_status()["masters"][1:]]
        assert try_gateway_start(cluster, addresses, credentials_directory).returncode == 0
