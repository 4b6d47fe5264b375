"""The masters' commands reach a tablet server late, while its heartbeats are answered."""

import queue
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import nyala
from cluster_control import wait_until
from sql.statements import try_statement


def has_local_port(process_id, port):
    sockets = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with suppress(FileNotFoundError):
            sockets.add(str(path.readlink()))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return any(row[1].endswith(f":{port:04X}") and f"socket:[{row[9]}]" in sockets for row in rows)


class DelayProxy:
    """Buffers what `sender_id` sends on its first connection until `release_time`."""

    def __init__(self, target_address, sender_id):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._target = ("127.0.0.1", int(target_address.rsplit(":", 1)[1]))
        self._sender_id = sender_id
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.release_time = 0
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                client, (_, port) = self._listener.accept()
                try:
                    server = socket.create_connection(self._target)
                except OSError:
                    client.close()
                    continue
                is_delayed = bool(self._sender_id) and has_local_port(self._sender_id, port)
                if is_delayed:
                    self._sender_id = None
                for arguments in [(client, server, is_delayed), (server, client, False)]:
                    threading.Thread(
                        target=self._receive_bytes, args=arguments, daemon=True
                    ).start()

    def _receive_bytes(self, source, destination, is_delayed):
        pending = queue.Queue()
        threading.Thread(target=self._send_bytes, args=(pending, destination), daemon=True).start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                pending.put((self.release_time * is_delayed, data))
        pending.put(None)

    def _send_bytes(self, pending, destination):
        with destination, suppress(OSError):
            for send_time, data in iter(pending.get, None):
                time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def send_increment(table):
    with suppress(nyala.WriteError):
        table.create_writer(7).upsert({"id": [1], "total": [5]}, increment="total", sequence=1)


def check_truncation_during_creation(cluster, proxy):
    definition = "(id int PRIMARY KEY, total int) WITH (tablets = 1)"
    session, client = cluster.open_connection(), nyala.connect(cluster.directory)
    session.execute(f"CREATE TABLE other {definition}")
    client.open_table("other").upsert({"id": [1]})
    creator = cluster.open_connection(options="-c statement_timeout=300ms")
    creation_time = 0

    def start_creation():
        nonlocal creation_time
        proxy.release_time = creation_time = time.monotonic() + 4
        try_statement(creator, f"CREATE TABLE totals {definition}")
        return "totals" in cluster.run_command("tables").stdout

    wait_until(start_creation)
    table = client.open_table("totals")
    # The drop arrives a second after the creation.
    proxy.release_time += 1
    with ThreadPoolExecutor() as executor:
        truncation = executor.submit(session.execute, "TRUNCATE totals")
        time.sleep(max(0, creation_time + 0.3 - time.monotonic()))
        send_increment(table)
        truncation.result()
    # On a slow machine, the write follows the truncation.
    expected_rows = session.execute("TABLE totals").fetchall()
    send_increment(nyala.connect(cluster.directory).open_table("totals"))
    assert session.execute("TABLE totals").fetchall() == expected_rows


def test_a_tablet_that_starts_after_its_truncation_saves_its_producers(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    node = cluster.get_node("tserver-0")
    command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.stop_nodes("tserver-0")
    with (
        closing(DelayProxy(node["address"], cluster.get_node("master-0")["pid"])) as proxy,
        subprocess.Popen([*command, f"--advertise={proxy.address}"]) as server,
    ):
        try:
            wait_until(lambda: proxy.address in cluster.run_command("status", check=False).stdout)
            wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
            check_truncation_during_creation(cluster, proxy)
        finally:
            server.kill()
