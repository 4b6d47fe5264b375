"""`sudo nyala gateway stop` reports success, deletes the gateway's files and leaves it running.

journal/bug-root-stop-deletes-running-gateway.md has the cause.
"""

import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

import psycopg
from cluster_control import BUILD_DIRECTORY, Cluster
from known_bugs.marks import assert_equal, deterministic_bug

OWNER_ID = pwd.getpwnam("nobody").pw_uid


def run_as_user(user_id, *arguments):
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments]
    return subprocess.run(
        command, user=user_id, group=user_id, cwd="/", capture_output=True, text=True
    )


@deterministic_bug
def test_root_stop_deletes_running_gateway():
    parent = Path(tempfile.mkdtemp(prefix="nyala-case-"))
    os.chown(parent, OWNER_ID, OWNER_ID)
    cluster = Cluster(parent / "cluster")
    try:
        run_as_user(
            OWNER_ID,
            "cluster",
            "start",
            "--dir",
            cluster.directory,
            "--tservers=1",
            "--masters=1",
            "--memory-limit=1GiB",
        ).check_returncode()
        session = cluster.open_connection()
        session.execute("CREATE TABLE t (id int PRIMARY KEY)")
        session.execute("INSERT INTO t VALUES (1)")
        directory = cluster.directory / "gateway-0"
        result = run_as_user(0, "gateway", "stop", "--data-directory", directory)
        if result.returncode != 0:
            assert_equal(
                "refused",
                "refused" if (directory / "data").exists() else "refused, but deleted the files",
            )
            return
        try:
            assert_equal(
                "stopped",
                f"exit status 0, then {session.execute('INSERT INTO t VALUES (2)').statusmessage}",
            )
            return
        except psycopg.OperationalError as error:
            assert_equal("stopped", "stopped" if session.closed else str(error))
    finally:
        run_as_user(OWNER_ID, "cluster", "stop", "--dir", cluster.directory)
        shutil.rmtree(parent)
