"""Runs `bench/main_job`, whose `local` command takes every step of a run on separate machines."""

import os
import re
import socket
import subprocess
import sys
from contextlib import ExitStack

from cluster_control import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

PORT_COUNT = 5 * 8


def find_free_ports():
    """Returns the first of PORT_COUNT ports below those that local clusters take."""
    for base_port in range(7000, 9000, PORT_COUNT):
        with ExitStack() as stack:
            try:
                for port in range(base_port, base_port + PORT_COUNT):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return base_port
    raise RuntimeError(f"no {PORT_COUNT} consecutive ports are free")


def test_local_job_breaks_down_a_checked_run_and_leaves_nothing(tmp_path):
    command = [sys.executable, REPOSITORY_DIRECTORY / "bench/main_job", "local"]
    command += [f"--build={BUILD_DIRECTORY}", f"--base-port={find_free_ports()}"]
    command += "--servers=3 --gateways=2 --rows=100000 --tablets=6 --memory-limit=512MiB".split()
    command += "--query=track -- --duration=6 --write-rate=5000 --connections=2".split()
    output = subprocess.check_output(command, text=True, env=os.environ | {"TMPDIR": str(tmp_path)})
    assert "Passed: {'checked_answers': " in output
    assert "| write batch | 30 |" in output
    assert "| all | 120 |" in output
    assert re.search(r"\| echo of all \| [1-9]", output)
    assert re.search(r"\| Up to the 90% \| .*`commit` \| .*`snapshot_wait`", output)
    assert "| stolen % |" in output
    assert list(tmp_path.iterdir()) == []
