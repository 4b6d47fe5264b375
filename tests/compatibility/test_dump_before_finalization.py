"""Until an upgrade is finalized, a dump has no line that 0.5.0 would reject."""

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster
from sql.client_programs import run_program

pytestmark = pytest.mark.slow


def test_tombstones_are_dumped_only_after_finalization(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE dumped (id int PRIMARY KEY, version int NOT NULL) "
        "WITH (version_column = version)"
    )
    session.execute("INSERT INTO dumped VALUES (1, 5)")
    session.execute("DELETE FROM dumped")
    command = ["pg_dump", "--data-only", "--table=dumped", cluster.get_dsn()]
    assert "tombstone" not in run_program(*command)
    cluster.run_command("upgrade", "finalize")
    assert "1\t5\ttombstone" in run_program(*command)
