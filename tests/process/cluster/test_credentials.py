"""Revocation and rotation, as docs/guide/operations.md describes them."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import run_nyala
from process.cluster.checked_load import create_counters, run_checked_load


def restart_every_node(cluster):
    with run_checked_load(cluster):
        for name in cluster.list_node_names("master") + cluster.list_node_names("tserver"):
            cluster.stop_nodes(name)
            cluster.start_nodes(name)
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")


def list_tables_as(cluster, credentials):
    return cluster.run_command("tables", "--credentials", credentials, check=False)


def test_only_the_revoked_certificates_are_rejected(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    secrets = cluster.directory / "credentials"
    for name in ("departed", "stolen", "analyst"):
        run_nyala("credentials", "issue", secrets, "--role=admin", "--output", tmp_path / name)
    run_nyala("credentials", "revoke", secrets, tmp_path / "departed" / "certificate.pem")
    run_nyala("credentials", "revoke", secrets, *secrets.glob("authority/issued/stolen-*.pem"))
    cluster.stop_cluster()
    cluster.start_cluster()
    for name in ("departed", "stolen"):
        assert "refused these credentials" in list_tables_as(cluster, tmp_path / name).stderr
    assert list_tables_as(cluster, tmp_path / "analyst").returncode == 0

    run_nyala("credentials", "create", tmp_path / "foreign")
    for path in (tmp_path / "foreign/admin/certificate.pem", tmp_path / "analyst/ca.pem"):
        result = run_nyala("credentials", "revoke", secrets, path, check=False)
        assert "is not a certificate that" in result.stderr

    cluster.stop_nodes("master-0")
    revocation_file = secrets / "server" / "revoked.pem"
    revocation_file.write_bytes(revocation_file.read_bytes()[:-100])
    result = cluster.run_command("cluster", "start", "--node", "master-0", check=False)
    assert "revoked.pem" in result.stderr


def test_concurrent_revocations_all_take_effect(tmp_path):
    secrets = tmp_path / "secrets"
    run_nyala("credentials", "create", secrets)
    certificates = [tmp_path / f"client-{index}" / "certificate.pem" for index in range(16)]
    for path in certificates:
        run_nyala("credentials", "issue", secrets, "--role=admin", "--output", path.parent)
    with ThreadPoolExecutor(len(certificates)) as pool:
        list(pool.map(lambda path: run_nyala("credentials", "revoke", secrets, path), certificates))
    for role in ("authority", "server"):
        revoked_text = (secrets / role / "revoked.pem").read_text()
        assert [path for path in certificates if path.read_text() not in revoked_text] == []


def test_replacing_the_authority_fails_no_request(create_cluster, tmp_path):
    cluster = create_cluster(masters=1)
    create_counters(cluster)
    installed, old, new = cluster.directory / "credentials", tmp_path / "old", tmp_path / "new"
    shutil.copytree(installed, old)
    run_nyala("credentials", "create", new)
    both_authorities = "".join((each / "authority/ca.pem").read_text() for each in (old, new))

    def install_files(*names):
        for role in ("server", "admin"):
            for name in names:
                shutil.copy(new / role / name, installed / role)

    for role in ("server", "admin"):
        (installed / role / "ca.pem").write_text(both_authorities)
    restart_every_node(cluster)
    install_files("certificate.pem", "key.pem")
    restart_every_node(cluster)
    install_files("ca.pem")
    restart_every_node(cluster)

    assert list_tables_as(cluster, new / "read-only").returncode == 0
    (old / "admin" / "ca.pem").write_text(both_authorities)
    assert "refused these credentials" in list_tables_as(cluster, old / "admin").stderr


def test_only_an_unrevoked_gateway_certificate_passes_verification(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    secrets = tmp_path / "secrets"
    run_nyala("credentials", "create", secrets, "--hosts=127.0.0.1,gateway.test")
    tls_directory = cluster.directory / "gateway-0" / "tls"

    def present_certificate(role):
        cluster.stop_nodes("gateway-0")
        shutil.copytree(secrets / role, tls_directory, dirs_exist_ok=True)
        cluster.start_nodes("gateway-0")

    def verify_gateway(mode):
        authority = secrets / "authority"
        cluster.open_connection(
            sslmode=mode, sslrootcert=str(authority / "ca.pem"), sslcrl=str(authority / "crl.pem")
        ).close()

    for role in ("read-only", "read-write"):
        present_certificate(role)
        for mode in ("verify-ca", "verify-full"):
            with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
                verify_gateway(mode)
        arguments = ("issue", secrets, "--role", role, "--hosts=a", "--output", tmp_path / role)
        assert "name no hosts" in run_nyala("credentials", *arguments, check=False).stderr

    present_certificate("admin")
    verify_gateway("verify-full")
    run_nyala("credentials", "revoke", secrets, secrets / "admin" / "certificate.pem")
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        verify_gateway("verify-full")
