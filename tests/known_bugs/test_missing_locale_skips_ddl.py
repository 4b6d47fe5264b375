"""A gateway on a machine that lacks a locale skips acknowledged DDL, including REVOKE.

journal/bug-missing-locale-skips-ddl.md has the cause.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest
from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug

LOCALE_DIRECTORY = Path("/usr/lib/locale")


def install_locale():
    with tempfile.TemporaryDirectory() as directory:
        copy = shutil.copytree(LOCALE_DIRECTORY / "C.utf8", Path(directory) / "copy")
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", LOCALE_DIRECTORY], check=True)
        shutil.copytree(copy, LOCALE_DIRECTORY / "en_US.utf8")


def restart_without_locale(cluster):
    cluster.stop_nodes("gateway-1")
    subprocess.run(
        [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount -t tmpfs tmpfs {LOCALE_DIRECTORY} && exec "$@"',
            "sh",
            BUILD_DIRECTORY / "bin" / "nyala",
            "cluster",
            "start",
            "--dir",
            cluster.directory,
            "--node",
            "gateway-1",
        ],
        check=True,
        capture_output=True,
    )


def list_sqlstates(session):
    sqlstates = []
    for statement in ["SELECT * FROM sorted_names", "SET ROLE analyst; SELECT * FROM salaries"]:
        try:
            session.execute(statement)
            sqlstates.append("00000")
        except psycopg.Error as error:
            sqlstates.append(error.sqlstate)
    return sqlstates


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_missing_locale_skips_ddl(create_cluster):
    install_locale()
    cluster = create_cluster(tservers=1, masters=1, gateways=2)
    restart_without_locale(cluster)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE salaries (name text PRIMARY KEY); CREATE ROLE analyst;"
        "GRANT SELECT ON salaries TO analyst"
    )
    for statement in [
        'CREATE VIEW sorted_names AS SELECT name FROM salaries ORDER BY name COLLATE "en_US"',
        "SET lc_monetary = 'en_US.utf8'",
        "REVOKE SELECT ON salaries FROM analyst",
    ]:
        try:
            session.execute(statement)
        except psycopg.Error as error:
            print(f"refused: {error}")
    assert_equal(list_sqlstates(session), list_sqlstates(cluster.open_connection("gateway-1")))
