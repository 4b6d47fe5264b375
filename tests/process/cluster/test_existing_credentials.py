"""Credentials that an earlier command or release has created."""

import shutil
import subprocess
from pathlib import Path

import pytest
from cluster_control import BUILD_DIRECTORY, run_nyala

LEGACY_AUTHORITY_PATH = Path(__file__).parents[2] / "compatibility" / "authority-0.2.0.pem"


@pytest.mark.parametrize("removed_name", ["authority", "authority/ca.pem"])
def test_create_overwrites_no_key(tmp_path, removed_name):
    secrets = tmp_path / "secrets"
    run_nyala("credentials", "create", secrets)
    shutil.move(secrets / removed_name, tmp_path / "removed")
    expected = {path: path.read_bytes() for path in secrets.rglob("*") if path.is_file()}
    result = run_nyala("credentials", "create", secrets, check=False)
    assert "already holds credentials" in result.stderr
    assert {path: path.read_bytes() for path in expected} == expected


def test_an_authority_of_0_2_0_certifies_no_gateway_or_console(free_addresses, tmp_path):
    address, http_address = free_addresses
    http_port = http_address.split(":")[1]
    run_nyala("credentials", "create", tmp_path)
    for role in ("admin", "server"):
        shutil.copy(LEGACY_AUTHORITY_PATH, tmp_path / role / "ca.pem")
    gateway = ["nyala", "gateway", "start", "--host=0.0.0.0", f"--port={http_port}"]
    gateway += [f"--credentials={tmp_path}/admin", f"--password-file={tmp_path}/password"]
    master = ["nyala-master", f"--listen={address}", f"--http=0.0.0.0:{http_port}"]
    master += [f"--credentials={tmp_path}/server", f"--http-password-file={tmp_path}/http_password"]
    for program, *flags in (gateway, master):
        flags += [f"--masters={address}", f"--data-directory={tmp_path}/{program}"]
        result = subprocess.run(
            [BUILD_DIRECTORY / "bin" / program, *flags], capture_output=True, text=True, timeout=120
        )
        assert "is an authority of Nyala 0.2.0 or earlier" in result.stderr
