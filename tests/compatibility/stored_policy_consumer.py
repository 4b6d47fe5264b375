"""Writes a fixture with a consumer of release 0.5.0, whose table's policy reads another table.

In tests/: `PYTHONPATH=support NYALA_BUILD=BUILD python -m compatibility.stored_policy_consumer`.
"""

import tarfile
import tempfile
from pathlib import Path

from cluster_control import Cluster, wait_until
from compatibility.stored_table import FIXTURE_DIRECTORY
from faults.namespaces import enter_network_namespace
from sql.historical_reads import read_with_setting
from sql.statements import execute_statements

FIXTURE_PATH = FIXTURE_DIRECTORY / "data-0.5.0-policy-consumer.tar.xz"
CLUSTER_OPTIONS = {"base_port": 7000, "masters": 1, "tservers": 1, "memory_limit": "256MiB"}
NODE_NAMES = ["master-0", "tserver-0"]
OPEN_BATCH = "SELECT * FROM nyala.open_change_batch('notes', 'sink')"


def wait_for_lost_members(session, timestamp):
    wait_until(lambda: read_with_setting(session, timestamp, "TABLE members") == "72000")


def write_consumer(session):
    """The consumer has acknowledged row 1, and has an open batch with rows 2 and 3."""
    execute_statements(
        session,
        "CREATE TABLE notes (id int PRIMARY KEY, team int) WITH (tablets = 1)",
        "CREATE TABLE members (team int PRIMARY KEY) WITH (tablets = 1, history_window = '3s')",
        "CREATE ROLE analyst; GRANT SELECT, MAINTAIN ON notes, members TO analyst",
        "ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY by_team ON notes USING (team IN (TABLE members))",
        "INSERT INTO members VALUES (1); INSERT INTO notes VALUES (1, 1)",
        "SELECT nyala.create_consumer('notes', 'sink')",
        f"SELECT nyala.acknowledge_change_batch('notes', 'sink', until) FROM ({OPEN_BATCH})",
        "INSERT INTO notes VALUES (2, 1), (3, 2)",
    )
    wait_for_lost_members(session, session.execute(OPEN_BATCH).fetchone()[1])


def write_fixture():
    with enter_network_namespace(), tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.start_cluster(**CLUSTER_OPTIONS)
            write_consumer(cluster.open_connection())
        finally:
            cluster.stop_cluster()
        (cluster.directory / "time").touch()
        with tarfile.open(FIXTURE_PATH, "w:xz", preset=9) as archive:
            for name in [*NODE_NAMES, "time"]:
                archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    write_fixture()
