"""`nyala gateway stop --data-directory D` deletes D/data recursively, although no gateway has ever
used D.

journal/bug-gateway-command-deletes-foreign-data-directory.md has the cause.
"""

import socket
import subprocess
import tempfile
from pathlib import Path

from cluster_control import BUILD_DIRECTORY, poll_until, run_nyala
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_gateway_command_deletes_foreign_data_directory():
    with tempfile.TemporaryDirectory() as parent:
        master_directory = Path(parent) / ("data")
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        master = subprocess.Popen(
            [
                BUILD_DIRECTORY / "bin" / "nyala-master",
                "--data-directory",
                master_directory,
                "--listen",
                address,
                "--masters",
                address,
                "--threads",
                "2",
            ],
            stderr=subprocess.DEVNULL,
        )
        try:
            assert poll_until(
                lambda: run_nyala("status", "--masters", address, check=False).returncode == 0
            )
            result = run_nyala("gateway", "stop", "--data-directory", parent, check=False)
            print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
            assert_equal(
                {"catalog_exists": True},
                {"catalog_exists": any(master_directory.glob("replicas-*/wal"))},
            )
        finally:
            master.kill()
            master.wait()
