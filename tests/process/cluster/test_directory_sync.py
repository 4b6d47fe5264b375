"""Commands make the directory entries that they create durable."""

import re
import subprocess

from cluster_control import BUILD_DIRECTORY, run_nyala


def trace_nyala(trace_path, *arguments):
    """Returns the fsync and rename calls of the command, with the paths of their descriptors."""
    strace = ["strace", "-f", "-y", "-e", "trace=fsync,/^rename", "-o", trace_path]
    subprocess.run([*strace, BUILD_DIRECTORY / "bin" / "nyala", *arguments], check=True)
    return trace_path.read_text()


def list_synced_paths(trace):
    return re.findall(r"fsync\(\d+<(.*?)>", trace)


def test_a_backup_path_with_a_trailing_separator_syncs_its_parent(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1, gateways=0)
    trace = trace_nyala(tmp_path / "trace", "backup", f"{tmp_path}/b/", "--dir", cluster.directory)
    assert str(tmp_path) in list_synced_paths(trace)


def test_a_revocation_syncs_its_directory_after_the_rename(tmp_path):
    secrets = tmp_path / "secrets"
    run_nyala("credentials", "create", secrets)
    certificate = secrets / "admin" / "certificate.pem"
    trace = trace_nyala(tmp_path / "trace", "credentials", "revoke", secrets, certificate)
    later_calls = trace.split(f'"{secrets}/server/revoked.pem"')[1]
    assert str(secrets / "server") in list_synced_paths(later_calls)
