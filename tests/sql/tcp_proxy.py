"""A TCP proxy whose connections a test can cut."""

import select
import socket
import threading


class TcpProxy:
    """Forwards a loopback port to `target_address`, a loopback host:port."""

    def __init__(self, target_address):
        host, port = target_address.rsplit(":", 1)
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.is_blocked = False
        # These get each chunk to and from the target before it is forwarded.
        self.on_request = lambda data: None
        self.on_response = lambda data: None
        self._is_closed = False
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._is_closed = True
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        while True:
            try:
                client, _ = self._listener.accept()
            except OSError:
                return
            threading.Thread(target=self._forward_bytes, args=[client], daemon=True).start()

    def _forward_bytes(self, client):
        try:
            with client, socket.create_connection(self._target) as server:
                peers = {client: server, server: client}
                for connection in peers:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while not self._is_closed:
                    readable, _, _ = select.select(list(peers), [], [], 0.05)
                    if self.is_blocked:
                        return
                    for source in readable:
                        data = source.recv(1 << 16)
                        if not data:
                            return
                        (self.on_response if source is server else self.on_request)(data)
                        peers[source].sendall(data)
        except OSError:
            return
