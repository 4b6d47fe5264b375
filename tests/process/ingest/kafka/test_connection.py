"""TLS, SASL and invalid options. A proxy adds the first two, which the mock brokers lack."""

import socket
import socketserver
import ssl
import struct
import subprocess
import threading
from contextlib import suppress

import pytest

SASL_HANDSHAKE, API_VERSIONS, SASL_AUTHENTICATE = 17, 18, 36
AUTHENTICATION_FAILED = 58


def read_frame(file):
    return file.read(struct.unpack(">i", file.read(4))[0])


def add_sasl_versions(request, response):
    """Extends a successful ApiVersions response. From version 3, its array is compact."""
    if response[4:6] != b"\0\0":
        return response
    is_compact = request[3] >= 3
    count_offset = 6 if is_compact else 9
    entries = b"".join(
        struct.pack(">hhh", key, 0, max_version) + b"\0" * is_compact
        for key, max_version in [(SASL_HANDSHAKE, 1), (SASL_AUTHENTICATE, 0)]
    )
    count = bytes([response[count_offset] + 2])
    return response[:count_offset] + count + entries + response[count_offset + 1 :]


class SecureProxyHandler(socketserver.BaseRequestHandler):
    """Forwards no request but ApiVersions until the client has passed SASL PLAIN."""

    def handle(self):
        with (
            suppress(OSError, struct.error),
            self.server.tls_context.wrap_socket(self.request, server_side=True) as client,
            socket.create_connection(self.server.broker_address) as broker,
        ):
            self.forward_requests(client, broker)

    def forward_requests(self, client, broker):
        requests, responses = client.makefile("rb"), broker.makefile("rb")
        is_authenticated = False
        while request := read_frame(requests):
            api_key, correlation_id = request[1], request[4:8]
            if api_key == SASL_HANDSHAKE:
                response = correlation_id + struct.pack(">hih5s", 0, 1, 5, b"PLAIN")
            elif api_key == SASL_AUTHENTICATE:
                is_authenticated = request.endswith(b"\0reader\0pass=word")
                code = 0 if is_authenticated else AUTHENTICATION_FAILED
                response = correlation_id + struct.pack(">hhi", code, -1, 0)
            elif is_authenticated or api_key == API_VERSIONS:
                broker.sendall(struct.pack(">i", len(request)) + request)
                response = read_frame(responses)
                if api_key == API_VERSIONS:
                    response = add_sasl_versions(request, response)
            else:
                return
            client.sendall(struct.pack(">i", len(response)) + response)


def create_certificate(path):
    options = "-x509 -newkey ed25519 -nodes -subj /CN=broker -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", "req", *options.split(), "-out", path, "-keyout", f"{path}.key"]
    subprocess.run(command, check=True, capture_output=True)
    return path


def start_secure_proxy(resources, kafka, certificate_path):
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), SecureProxyHandler)
    resources.enter_context(proxy)
    proxy.daemon_threads = True
    proxy.broker_address = tuple(kafka.brokers.split(":"))
    proxy.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    proxy.tls_context.load_cert_chain(certificate_path, f"{certificate_path}.key")
    threading.Thread(target=proxy.serve_forever).start()
    resources.callback(proxy.shutdown)
    kafka.close_producer()
    kafka.advertise_port(1, proxy.server_address[1])
    kafka.brokers = f"127.0.0.1:{proxy.server_address[1]}"


def test_tls_and_sasl(cluster, create_stream, resources, tmp_path):
    stream = create_stream(cluster, "(id int)")
    stream.send_messages([{"id": 1}])
    certificate_path = create_certificate(tmp_path / "broker.pem")
    start_secure_proxy(resources, stream.kafka, certificate_path)
    path = tmp_path / "kafka.properties"
    path.write_text(
        f"# A comment\n\nsecurity.protocol = SASL_SSL\nssl.ca.location={certificate_path}\n"
        "sasl.mechanism=PLAIN\nsasl.username=reader\nsasl.password=pass=word"
    )
    for override, expected in [
        ("sasl.password=incorrect", "SASL authentication error"),
        (f"ssl.ca.location={create_certificate(tmp_path / 'other.pem')}", "verify failed"),
    ]:
        process = stream.start_ingest("--properties-file", path, "-X", override)
        assert expected in process.wait_for_failure()
        assert "pass=word" not in process.read_output()
    stream.wait_for_commit(stream.start_ingest("--properties-file", path))
    assert stream.list_rows() == [(1,)]


@pytest.mark.parametrize(
    ("flag", "expected"),
    [
        ("--property=unknown=1", "No such configuration property"),
        ("--property=secret", "expected NAME=VALUE"),
        ("--property=auto.offset.reset=latest", "cannot be set"),
        ("--property=group.id=other", "--group"),
        ("--properties-file=missing.properties", "cannot read"),
        ("--topic=missing", 'cannot read topic "missing"'),
    ],
)
def test_invalid_option_stops_the_process(cluster, create_stream, flag, expected):
    stream = create_stream(cluster, "(id int)")
    assert expected in stream.start_ingest(flag, thread_count=2).wait_for_failure()


def test_process_waits_for_a_stopped_cluster(create_cluster, create_stream):
    cluster = create_cluster(masters=1, tservers=1)
    stream = create_stream(cluster, "(id int)")
    stream.send_messages([{"id": 1}])
    cluster.kill_nodes(*cluster.list_node_names())
    process = stream.start_ingest("--request-timeout=1")
    process.wait_for_output("retrying")
    cluster.start_cluster()
    process.wait_for_output("events=1 ")


def test_process_waits_for_the_brokers_and_stops_without_them(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    stream.send_messages([{"id": 1}])
    stream.kafka.stop_broker(1)
    process = stream.start_ingest()
    process.wait_for_output("Connection refused")
    stream.kafka.start_broker(1)
    stream.wait_for_commit(process)
    stream.kafka.stop_broker(1)
    process.stop_process()
    assert stream.list_rows() == [(1,)]
