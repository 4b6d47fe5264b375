import subprocess

import psycopg
import pytest
from cluster_control import BUILD_DIRECTORY, fetch_page, run_nyala, wait_until


class ForegroundGateway:
    """`nyala gateway run`, as a further gateway of a local cluster."""

    def __init__(self, cluster, directory, addresses, flags):
        self.cluster, self.directory = cluster, directory
        self.address, self.http_address = addresses
        self.port = self.address.split(":")[1]
        credentials = cluster.directory / "credentials"
        self.process = subprocess.Popen(
            [
                BUILD_DIRECTORY / "bin/nyala",
                *("gateway", "run", f"--data-directory={directory}"),
                *(f"--port={self.port}", f"--http={self.http_address}"),
                f"--masters={','.join(cluster.get_status()['masters'])}",
                f"--credentials={credentials}/admin",
                f"--password-file={credentials}/gateway_password",
                f"--http-password-file={credentials}/http_password",
                *flags,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def wait_for_health(self, status, body):
        wait_until(lambda: fetch_page(self.http_address, "/health") == (status, f"{body}\n"))

    def fetch_metrics(self):
        password = self.cluster.get_status()["http_password"]
        return fetch_page(self.http_address, "/metrics", password)[1]

    def open_connection(self, **options):
        return psycopg.connect(self.cluster.get_dsn(), port=self.port, autocommit=True, **options)


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(masters=1, tservers=1, memory_limit="256MiB")


@pytest.fixture
def launch_gateway(small_cluster, free_addresses, tmp_path):
    gateways = []

    def launch_process(*flags, http_address=free_addresses[1]):
        addresses = (free_addresses[0], http_address)
        gateways.append(ForegroundGateway(small_cluster, tmp_path / "gateway", addresses, flags))
        return gateways[-1]

    yield launch_process
    for gateway in gateways:
        with gateway.process:
            gateway.process.kill()
    run_nyala("gateway", "stop", "--data-directory", tmp_path / "gateway")


@pytest.fixture
def gateway(launch_gateway):
    launched = launch_gateway("--drain-seconds=300")
    launched.wait_for_health(200, "ready")
    return launched
