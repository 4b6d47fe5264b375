"""Until an upgrade is finalized, no backup or restore has objects that 0.5.0 does not know."""

import itertools

import pytest
from cluster_control import wait_until
from compatibility.test_stored_cluster import create_stopped_cluster
from sql.statements import try_statement

pytestmark = pytest.mark.slow


def test_partitions_are_saved_only_after_finalization(network_namespace, create_cluster, tmp_path):
    paths = (tmp_path / str(index) for index in itertools.count())
    saved_paths = []

    def back_up_partition():
        saved_paths.append(next(paths))
        cluster.run_command("backup", saved_paths[-1], "named")
        return b"named_part" in (saved_paths[-1] / "MANIFEST").read_bytes()

    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    cluster.open_connection().execute("""
        CREATE TABLE named (id int) PARTITION BY RANGE (id);
        CREATE TABLE named_part PARTITION OF named FOR VALUES FROM (0) TO (9)""")
    assert not back_up_partition()
    cluster.run_command("upgrade", "finalize")
    wait_until(back_up_partition)
    cluster.stop_cluster()

    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    assert "without its SQL objects" in cluster.run_command("restore", saved_paths[-1]).stderr
    session = cluster.open_connection()
    assert try_statement(session, "TABLE named") == []
    assert try_statement(session, "TABLE named_part") == "42P01"
