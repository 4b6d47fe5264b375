import pytest
from object_server import ObjectServer


@pytest.fixture
def write_file(tmp_path):
    def write_text(name, text):
        path = tmp_path / name
        path.write_bytes(text.encode(errors="surrogateescape"))
        return path

    return write_text


@pytest.fixture
def object_server(free_addresses, tmp_path, monkeypatch):
    server = ObjectServer(tmp_path / "minio", free_addresses[0])
    for name, value in server.get_client_environment().items():
        monkeypatch.setenv(name, value)
    try:
        server.start_server()
        yield server
    finally:
        server.kill_server()
