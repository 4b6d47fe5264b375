"""A gateway that a test can cut off from the masters."""

import socket
from contextlib import contextmanager, suppress

import psycopg
from cluster_control import run_nyala, wait_until
from sql.tcp_proxy import TcpProxy


@contextmanager
def reserve_port():
    """Yields a port on which a server can listen, and that no other socket is assigned."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def block_learned_addresses(data_directory):
    """Keeps the gateway from saving the master's own address, which would bypass the proxy."""
    temporary_path = data_directory / "nyala_masters.new"

    def occupy_temporary_path():
        with suppress(FileExistsError):
            temporary_path.mkdir()
        return temporary_path.is_dir()

    wait_until(occupy_temporary_path)
    (data_directory / "nyala_masters").unlink(missing_ok=True)


class ProxiedGateway:
    """A gateway that reaches a cluster's only master through a proxy."""

    def __init__(self, cluster, directory):
        self.proxy = TcpProxy(cluster.get_node("master-0")["address"])
        self._directory = directory
        with reserve_port() as self.port:
            run_nyala(
                *("gateway", "start", f"--data-directory={directory}", f"--port={self.port}"),
                f"--masters={self.proxy.address}",
                f"--password-file={cluster.directory}/credentials/gateway_password",
                f"--credentials={cluster.directory}/credentials/admin",
            )
        self._dsn = psycopg.conninfo.make_conninfo(cluster.get_dsn(), port=self.port)
        block_learned_addresses(directory / "data")

    def open_connection(self, **options):
        return psycopg.connect(self._dsn, autocommit=True, **options)

    def close(self):
        run_nyala("gateway", "stop", f"--data-directory={self._directory}")
        self.proxy.close()
