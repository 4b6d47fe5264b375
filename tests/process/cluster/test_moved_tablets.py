"""A gateway finds a tablet whose replicas have all moved, although the masters are down."""

import pytest


@pytest.mark.parametrize("is_former_server_running", [True, False])
def test_a_moved_single_replica_is_found_without_masters(create_cluster, is_former_server_running):
    cluster = create_cluster("--master-flag=--replication-factor=1", masters=1, tservers=3)
    cluster.open_connection().execute(
        "CREATE TABLE notes (id int PRIMARY KEY, value int) WITH (tablets = 3);"
        "INSERT INTO notes SELECT generate_series(1, 100), 1"
    )
    statements = {
        "SELECT count(*) FROM notes": 100,
        "SELECT count(*) FROM notes a JOIN notes b ON a.id = b.value": 100,
        "UPDATE notes SET value = 1 RETURNING value": 1,
    }
    sessions = [cluster.open_connection() for _ in statements]
    for session, statement in zip(sessions, statements, strict=True):
        session.execute(statement)
        session.execute("SET statement_timeout = '10s'")

    cluster.run_command("server", "decommission", cluster.get_node("tserver-0")["address"])
    cluster.kill_nodes("master-0")
    if not is_former_server_running:
        cluster.kill_nodes("tserver-0")

    for session, (statement, expected) in zip(sessions, statements.items(), strict=True):
        assert session.execute(statement).fetchone()[0] == expected
