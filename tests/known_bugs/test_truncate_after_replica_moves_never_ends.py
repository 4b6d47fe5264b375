"""TRUNCATE soon after a table has moved to other servers makes the table unavailable permanently.

journal/bug-truncate-after-replica-moves-never-ends.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


def get_sqlstate(cluster, statement):
    try:
        cluster.open_connection().execute(statement)
    except psycopg.Error as error:
        print(f"{statement}: {error.sqlstate} {error}")
        return error.sqlstate
    return None


def set_server_modes(cluster, command, indexes):
    for index in indexes:
        cluster.run_command("server", command, cluster.get_node(f"tserver-{index}")["address"])


@deterministic_bug
def test_truncate_after_replica_moves_never_ends(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", tservers=9, masters=1, memory_limit="256MiB"
    )
    set_server_modes(cluster, "decommission", range(3, 9))
    session = cluster.open_connection()
    session.execute("CREATE TABLE prices (id int PRIMARY KEY) WITH (tablets = 12)")
    session.execute("INSERT INTO prices SELECT generate_series(1, 100)")
    set_server_modes(cluster, "activate", range(3, 9))
    set_server_modes(cluster, "decommission", range(3))
    sqlstates = [get_sqlstate(cluster, "TRUNCATE prices")]
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["name"] != "gateway-0"]
    cluster.stop_nodes(*names)
    cluster.start_nodes(*names)
    sqlstates.append(get_sqlstate(cluster, "SELECT count(*) FROM prices"))
    print(cluster.run_command("status", check=False).stdout)
    assert_equal([None, None], sqlstates)
