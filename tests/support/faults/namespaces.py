"""Private namespaces, which confine a test's faults to its own processes.

A namespace applies to the calling thread, and to the threads and processes that it starts.
"""

import os
import subprocess
from contextlib import contextmanager

import pytest


def unshare_or_skip(flags):
    if os.geteuid() != 0:
        pytest.skip("a private network or mount namespace needs root")
    os.unshare(flags)


@contextmanager
def enter_network_namespace():
    with open("/proc/thread-self/ns/net") as original_namespace:
        unshare_or_skip(os.CLONE_NEWNET)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            os.setns(original_namespace, os.CLONE_NEWNET)


def enter_mount_namespace():
    """The thread stays in the new namespace, so a test must remove its mounts."""
    unshare_or_skip(os.CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def require_private_namespace(kind):
    """Raises unless the thread's namespace of `kind`, net or mnt, differs from its parent's."""
    if os.readlink(f"/proc/thread-self/ns/{kind}") == os.readlink(
        f"/proc/{os.getppid()}/ns/{kind}"
    ):
        raise RuntimeError(f"the test has no private namespace of kind={kind}")
