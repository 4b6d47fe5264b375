"""A stale route to an address that a server of another cluster has taken."""

import nyala
import pyarrow as pa
import pytest
from cluster_control import run_nyala, wait_until
from process.cluster.test_server_interfaces import run_server

ROWS = pa.table({"id": range(100)})


def test_requests_are_retried_after_a_denial_by_another_cluster(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=3, gateways=0)
    nyala.connect(cluster.directory).create_table("events", ROWS.schema, "id").insert(ROWS)
    reader, writer = (nyala.connect(cluster.directory).open_table("events") for _ in range(2))
    address = cluster.get_node("tserver-0")["address"]
    cluster.kill_nodes("tserver-0")
    run_nyala("credentials", "create", tmp_path / "foreign")
    flags = ["--masters", address, "--credentials", tmp_path / "foreign" / "server"]
    with run_server(
        "nyala-master", "--data-directory", tmp_path / "data", "--listen", address, *flags
    ):
        wait_until(lambda: run_nyala("tables", *flags, check=False).returncode == 0)
        assert reader.scan().read_all().num_rows == ROWS.num_rows
        writer.delete(ROWS)
        assert reader.scan().read_all().num_rows == 0


def test_a_client_with_revoked_credentials_is_denied(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1, gateways=0)
    secrets = cluster.directory / "credentials"
    run_nyala("credentials", "issue", secrets, "--role=admin", "--output", tmp_path / "departed")
    client = nyala.connect(
        masters=cluster.get_status()["masters"], credentials=tmp_path / "departed"
    )
    table = client.create_table("events", ROWS.schema, "id")
    run_nyala("credentials", "revoke", secrets, tmp_path / "departed" / "certificate.pem")
    cluster.stop_cluster()
    cluster.start_cluster()
    with pytest.raises(nyala.Error) as raised:
        table.scan().read_all()
    assert raised.value.code == "PERMISSION_DENIED"
