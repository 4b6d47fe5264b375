"""Writes a fixture whose DDL log has entries that versions 0.2.0 and 0.3.0 could not replay.

As root, in tests/:
`PYTHONPATH=support python -m compatibility.stored_ddl_log BUILD_OF_0_2_0 BUILD_OF_0_3_0`.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import cluster_control
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY, NODE_NAMES
from faults.locales import LOCALE_NAME, install_locale
from faults.namespaces import enter_mount_namespace
from sql.statements import execute_statements, try_statement

FIXTURE_NAME = "0.3.0-ddl-log"

STATEMENTS_OF_0_2_0 = [
    "CREATE TABLE documents (id int PRIMARY KEY) WITH (tablets = 1)",
    "INSERT INTO documents VALUES (1)",
    "ALTER TABLE documents ADD language text DEFAULT 'english'::regconfig",
    "ALTER TABLE documents DROP language",
    "ALTER TABLE documents ADD words text DEFAULT to_tsvector('english', 'trucks')::text",
]

STATEMENTS_OF_0_3_0 = [
    "CREATE ROLE tenant; CREATE ROLE application LOGIN PASSWORD 'secret' IN ROLE tenant",
    "ALTER ROLE application SET role = tenant",
    "CREATE FUNCTION get_region() RETURNS int SET role = tenant RETURN 7",
    "CREATE TABLE orders (id int PRIMARY KEY, region int DEFAULT get_region()) WITH (tablets = 1)",
    "INSERT INTO orders VALUES (1)",
    "CREATE FUNCTION get_version() RETURNS int SET role = tenant RETURN 1",
    r"""SET standard_conforming_strings = off;
        CREATE TABLE drives (id int PRIMARY KEY, path text DEFAULT 'C:\') WITH (tablets = 1)""",
    "RESET ALL; INSERT INTO drives VALUES (1)",
    r"""SET standard_conforming_strings = off;
        CREATE VIEW literals AS SELECT '\' AS a, '; CREATE ROLE injected; --' AS b""",
    "RESET ALL",
    "CREATE TABLE salaries (name text PRIMARY KEY) WITH (tablets = 1)",
    "GRANT SELECT ON salaries TO tenant",
    f"CREATE POLICY names ON salaries AS RESTRICTIVE USING (name < 'm' COLLATE \"{LOCALE_NAME}\")",
    f"SET lc_monetary = '{LOCALE_NAME}'",
    "REVOKE SELECT ON salaries FROM tenant; RESET ALL",
    "CREATE ROLE contractor LOGIN PASSWORD 'secret' IN ROLE tenant ROLE application",
    "GRANT SELECT ON salaries TO contractor",
    "CREATE ROLE analyst",
]

# These follow a restart, which has lost get_version. Version 0.3.0 cannot start after them.
FINAL_STATEMENTS_OF_0_3_0 = [
    "CREATE FUNCTION get_version() RETURNS int RETURN 2",
    "SET ROLE analyst; SET search_path = pg_temp, public",
    "CREATE TABLE scratch (id int)",
    "CREATE FUNCTION get_one() RETURNS int RETURN 1",
    "RESET ROLE; RESET ALL",
    "REVOKE SELECT ON ALL TABLES IN SCHEMA public, pg_temp FROM contractor",
    "DISCARD TEMPORARY",
    "DROP ROLE analyst, contractor",
    "CREATE ROLE contractor",
    "CREATE TABLE forms (id int PRIMARY KEY, body text DEFAULT repeat('x', 1000000))"
    " WITH (tablets = 1)",
]


def write_fixture(first_build_directory, second_build_directory):
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as directory, install_locale():
        cluster = cluster_control.Cluster(Path(directory) / "cluster")
        try:
            for build_directory, statements in [
                (first_build_directory, STATEMENTS_OF_0_2_0),
                (second_build_directory, STATEMENTS_OF_0_3_0),
            ]:
                cluster_control.BUILD_DIRECTORY = Path(build_directory)
                cluster.start_cluster(**CLUSTER_OPTIONS)
                execute_statements(cluster.open_connection(), *statements)
                cluster.stop_cluster()
            cluster.start_cluster()
            session = cluster.open_connection()
            execute_statements(session, *FINAL_STATEMENTS_OF_0_3_0)
            additions = ", ".join(f"ADD field_{index} int" for index in range(300))
            assert try_statement(session, f"ALTER TABLE forms {additions}") == "54000"
            # A regular stop would write the entry of 300 MB into the catalog's file.
            cluster.kill_nodes("master-0")
        finally:
            cluster.stop_cluster()
        with tarfile.open(FIXTURE_DIRECTORY / f"data-{FIXTURE_NAME}.tar.xz", "w:xz") as archive:
            for name in NODE_NAMES:
                archive.add(cluster.get_node(name)["data_directory"], name)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
