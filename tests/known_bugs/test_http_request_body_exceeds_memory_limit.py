"""An HTTP request without a password makes a server buffer a body of any size.

journal/bug-http-request-body-exceeds-memory-limit.md has the cause.
"""

import socket
from contextlib import suppress
from pathlib import Path

from known_bugs.marks import assert_equal, timing_dependent_bug

MEMORY_LIMIT_MIB = 256
BODY_MIB = 400


def read_peak_resident_mib(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def send_post_request(address):
    host, port = address.rsplit(":", 1)
    header = f"POST /health HTTP/1.1\r\nHost: localhost\r\nContent-Length: {BODY_MIB << 20}\r\n\r\n"
    with socket.create_connection((host, int(port)), timeout=30) as connection, suppress(OSError):
        connection.sendall(header.encode())
        for _ in range(BODY_MIB):
            connection.sendall(bytes(1 << 20))
        connection.recv(100)


@timing_dependent_bug
def test_http_request_body_exceeds_memory_limit(create_cluster):
    cluster = create_cluster(
        tservers=1, masters=1, gateways=0, memory_limit=f"{MEMORY_LIMIT_MIB}MiB"
    )
    node = cluster.get_node("tserver-0")
    send_post_request(node["http_address"])
    peak_mib = read_peak_resident_mib(node["pid"])
    assert_equal(
        "within the limit",
        "within the limit" if peak_mib <= MEMORY_LIMIT_MIB else f"peak_mib={peak_mib}",
    )
