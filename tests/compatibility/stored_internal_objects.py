"""Writes a fixture in which version 0.4.0 has let SQL drop and alter Nyala's own functions.

In tests/: `PYTHONPATH=support python -m compatibility.stored_internal_objects BUILD_OF_0_4_0`.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import cluster_control
from compatibility.stored_table import CLUSTER_OPTIONS, archive_cluster
from sql.client_programs import run_program
from sql.statements import execute_statements, try_statement

FIXTURE_NAME = "0.4.0-internal-objects"


def damage_cluster(cluster, dump_path):
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE OR REPLACE FUNCTION nyala.lastval() RETURNS bigint RETURN -1",
        "ALTER FUNCTION nyala.currval RENAME TO renamed_currval",
        "CREATE FUNCTION get_one() RETURNS int RETURN 1",
        "DROP FUNCTION get_one, nyala.pg_table_size",
        "CREATE TABLE lost (id serial PRIMARY KEY) WITH (tablets = 1)",
    )
    run_program("pg_dump", "-Fc", "-f", dump_path, cluster.get_dsn())
    session.execute("CREATE TABLE orders (id serial PRIMARY KEY) WITH (tablets = 1)")
    subprocess.run(["pg_restore", "--clean", "-d", cluster.get_dsn(), dump_path], check=False)
    session.execute("INSERT INTO orders VALUES (0)")
    session.execute("ALTER SCHEMA nyala RENAME TO renamed_nyala")
    assert try_statement(session, "INSERT INTO orders DEFAULT VALUES") == "XX000"


def write_fixture(build_directory):
    cluster_control.BUILD_DIRECTORY = Path(build_directory)
    with tempfile.TemporaryDirectory() as directory:
        cluster = cluster_control.Cluster(Path(directory) / "cluster")
        try:
            cluster.start_cluster(**CLUSTER_OPTIONS)
            damage_cluster(cluster, Path(directory) / "dump")
        finally:
            cluster.stop_cluster()
        archive_cluster(cluster, FIXTURE_NAME)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
