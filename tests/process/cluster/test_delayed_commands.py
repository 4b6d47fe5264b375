"""The masters' commands reach a tablet server late, while its heartbeats are answered."""

import re
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import nyala
from cluster_control import wait_until
from sql.statements import try_statement

# The length and the start of a one-way frame of kExecuteCommandsMethod. Loopback has no encryption.
COMMAND_HEADER = re.compile(rb"(.{4})\x01\xfa\x00\x00{8}", re.DOTALL)
# TabletCommand.delete_replica with is_dropped and at most one other flag, which is not must_drain.
UNDRAINED_DROP = re.compile(rb"\x1a\x02\x08\x01|\x1a\x04\x08\x01[^\x18]\x01")
DRAINED_DROP = re.compile(rb"\x1a\x04\x08\x01\x18\x01")
# A request that creates a replica has the definition of its table.
CREATION = re.compile(rb"totals")


class CommandProxy:
    """Forwards a server's connections, but can buffer the frames with the masters' commands."""

    def __init__(self, target_address):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._target = ("127.0.0.1", int(target_address.rsplit(":", 1)[1]))
        self._lock = threading.Lock()
        self._buffered_frames = []
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.is_buffering = False
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def has_buffered_frame(self, pattern):
        with self._lock:
            return any(pattern.search(frame) for _, frame in self._buffered_frames)

    def release_frames(self, *, stops_at_drop):
        with self._lock:
            while self._buffered_frames:
                destination, frame = self._buffered_frames[0]
                if stops_at_drop and UNDRAINED_DROP.search(frame):
                    return
                del self._buffered_frames[0]
                # An earlier drain would close the tablet before the write.
                if stops_at_drop and DRAINED_DROP.search(frame):
                    continue
                destination.sendall(frame)
            self.is_buffering = False

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                try:
                    server = socket.create_connection(self._target)
                except OSError:
                    client.close()
                    continue
                for sockets in [(client, server), (server, client)]:
                    threading.Thread(target=self._forward_bytes, args=sockets, daemon=True).start()

    def _forward_bytes(self, source, destination):
        with destination, suppress(OSError):
            while data := source.recv(1 << 20):
                with self._lock:
                    while self.is_buffering and (header := COMMAND_HEADER.search(data)):
                        end = header.end(1) + int.from_bytes(header[1], "little")
                        if end > len(data):
                            data += source.recv(end - len(data), socket.MSG_WAITALL)
                        self._buffered_frames.append((destination, data[header.start() : end]))
                        data = data[: header.start()] + data[end:]
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def send_increment(table):
    table.create_writer(7).upsert({"id": [1], "total": [5]}, increment="total", sequence=1)


def check_truncation_during_creation(cluster, proxy):
    definition = "(id int PRIMARY KEY, total int) WITH (tablets = 1)"
    session, creator = cluster.open_connection(), cluster.open_connection()
    client = nyala.connect(cluster.directory)
    session.execute(f"CREATE TABLE other {definition}")
    client.open_table("other").upsert({"id": [1]})
    proxy.is_buffering = True
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(try_statement, creator, f"CREATE TABLE totals {definition}")
        wait_until(lambda: "totals" in cluster.run_command("tables").stdout)
        table = client.open_table("totals")
        wait_until(lambda: proxy.has_buffered_frame(CREATION))
        # The statement waits for its tablet, and would delay the truncation.
        creator.cancel()
        creation.result()
        wait_until(lambda: try_statement(session, "SELECT 'totals'::regclass") != "42P01")
        truncation = executor.submit(session.execute, "TRUNCATE totals")
        wait_until(lambda: proxy.has_buffered_frame(UNDRAINED_DROP))
        proxy.release_frames(stops_at_drop=True)
        send_increment(table)
        proxy.release_frames(stops_at_drop=False)
        truncation.result()
    assert session.execute("TABLE totals").fetchall() == []
    send_increment(nyala.connect(cluster.directory).open_table("totals"))
    assert session.execute("TABLE totals").fetchall() == []


def test_a_tablet_that_starts_after_its_truncation_saves_its_producers(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    node = cluster.get_node("tserver-0")
    command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.stop_nodes("tserver-0")
    with (
        closing(CommandProxy(node["address"])) as proxy,
        subprocess.Popen([*command, f"--advertise={proxy.address}"]) as server,
    ):
        try:
            wait_until(lambda: proxy.address in cluster.run_command("status", check=False).stdout)
            wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
            check_truncation_during_creation(cluster, proxy)
        finally:
            server.kill()
