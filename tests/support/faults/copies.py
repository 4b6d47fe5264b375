"""Runs the copy of a tablet server as if its machine had been cloned."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

from cluster_control import wait_until


@contextmanager
def run_copy_at_same_address(cluster, name, listen_address):
    """Runs the image from save_images, which advertises the address of the node `name`.

    Yields a function that waits until the copy's log contains one of its arguments.
    """
    node = cluster.get_node(name)
    arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    replaced_flags = ("--data-directory=", "--listen=", "--http=")
    command = [
        *(argument for argument in arguments if not argument.startswith(replaced_flags)),
        f"--data-directory={cluster.scratch_directory / name}",
        f"--runtime-directory={cluster.scratch_directory / 'runtime'}",
        f"--listen={listen_address}",
        f"--advertise={node['address']}",
    ]
    log_path = cluster.directory / "logs" / f"{name}-copy.log"

    def wait_for_copy_log(*texts):
        wait_until(lambda: any(text in log_path.read_text() for text in texts))

    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield wait_for_copy_log
        finally:
            process.kill()
