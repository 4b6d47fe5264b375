"""Small disks and old disk images. Mounts need the fixture mount_namespace."""

import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager

from faults.namespaces import require_private_namespace


@contextmanager
def mount_file_system(path, *arguments):
    """Runs `mount ARGUMENTS PATH`, and unmounts at the exit."""
    require_private_namespace("mnt")
    subprocess.run(["mount", *arguments, path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def mount_tmpfs(directory, size):
    return mount_file_system(directory, "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs")


@contextmanager
def mount_small_disks(cluster, size, *names):
    """Restarts the nodes of `names`, each with its data directory on a tmpfs of `size`."""
    cluster.stop_nodes(*names)
    with ExitStack() as mounts:
        for name in names:
            directory, saved_directory = cluster.directory / name, cluster.scratch_directory / name
            directory.rename(saved_directory)
            directory.mkdir()
            mounts.enter_context(mount_tmpfs(directory, size))
            shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
            shutil.rmtree(saved_directory)
        cluster.start_nodes(*names)
        yield


def fill_disk(directory, free_bytes=0):
    """Extends the file `filler` in `directory`, so that `free_bytes` remain."""
    with open(directory / "filler", "ab") as file:
        size = shutil.disk_usage(directory).free - free_bytes
        if size > 0:
            os.posix_fallocate(file.fileno(), file.tell(), size)


def save_images(cluster, *names):
    for name in names:
        cluster.save_disk(name, cluster.scratch_directory / name)


def restore_images(cluster, *names):
    for name in names:
        cluster.restore_disk(name, cluster.scratch_directory / name)
