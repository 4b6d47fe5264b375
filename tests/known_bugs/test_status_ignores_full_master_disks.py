"""`nyala status` lists no problem while the disks of two of three masters are full and DDL fails
with DISK_FULL.

journal/bug-status-ignores-full-master-disks.md has the cause.
"""

import json
import os
import shutil
import subprocess

import psycopg
import pytest
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

FULL_MASTERS = ["master-1", "master-2"]


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_status_ignores_full_master_disks(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(*FULL_MASTERS)
    directories = [cluster.directory / name for name in FULL_MASTERS]
    for directory in directories:
        contents = directory.rename(cluster.scratch_directory / directory.name)
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", directory], check=True)
        shutil.copytree(contents, directory, dirs_exist_ok=True)
    cluster.start_nodes(*FULL_MASTERS)
    for directory in directories:
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k"], capture_output=True
        )
    session = cluster.open_connection()
    has_ddl_failed = False
    try:
        for _ in range(40):  # Fills the preallocated WAL segments.
            session.execute(f"COMMENT ON SCHEMA public IS '{os.urandom(300_000).hex()}'")
    except psycopg.Error as error:
        print(error)
        has_ddl_failed = True
    problems = poll_until(
        lambda: json.loads(cluster.run_command("status", "--json").stdout).get("problems"),
        timeout=15,
    )
    subprocess.run(["umount", "--lazy", *directories], check=True)
    assert_equal({"lists_problem": has_ddl_failed}, {"lists_problem": bool(problems)})
