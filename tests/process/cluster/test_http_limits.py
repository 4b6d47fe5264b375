"""An HTTP request cannot make a server buffer much."""

import socket
from contextlib import suppress

from cluster_control import fetch_page

MEBIBYTE = 1 << 20
FILLER_MIB = 300


def test_large_requests_stay_within_the_memory_limit(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, gateways=0, memory_limit="256MiB")
    address = cluster.get_node("tserver-0")["http_address"]
    host, port = address.rsplit(":", 1)
    size = FILLER_MIB * MEBIBYTE
    for prefix in (
        f"POST /health HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size}\r\n\r\n",
        f"GET /health HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size}\r\n\r\n",
        f"PUT /health HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding:"
        f" chunked\r\n\r\n{size:x}\r\n",
        "POST /health HTTP/1.0\r\n\r\n",
        "GET /health HTTP/1.1\r\nCookie: ",
        "GET /",
    ):
        with socket.create_connection((host, int(port)), timeout=30) as client, suppress(OSError):
            client.sendall(prefix.encode())
            for _ in range(FILLER_MIB):
                client.sendall(b"a" * MEBIBYTE)
            client.shutdown(socket.SHUT_WR)
            client.recv(100)
        assert cluster.read_peak_resident_bytes() < 256 * MEBIBYTE, prefix
    assert fetch_page(address, "/health")[0] == 200
