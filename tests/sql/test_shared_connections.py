"""The connections to tablet servers that a gateway's sessions share."""

import os
from pathlib import Path


def count_server_connections(cluster, pid):
    """Returns the number of TCP connections that process `pid` has to tablet servers."""
    names = cluster.list_node_names("tserver")
    ports = {int(cluster.get_node(name)["address"].rpartition(":")[2]) for name in names}
    files = {os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()}
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return len(files & {f"socket:[{row[9]}]" for row in sockets if int(row[2][-4:], 16) in ports})


def create_table(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, label text) WITH (tablets = 6)")
        connection.execute("INSERT INTO t SELECT generate_series(1, 100)")


def count_session_connections(cluster, statement="SELECT count(*) FROM t"):
    with cluster.open_connection() as connection:
        connection.execute(statement)
        return count_server_connections(cluster, connection.info.backend_pid)


def test_a_session_opens_its_own_connections_only_for_bulk_traffic(create_cluster):
    cluster = create_cluster(masters=1)
    create_table(cluster)
    assert count_session_connections(cluster) == 0
    assert count_session_connections(cluster, "UPDATE t SET label = 'short'") == 0
    assert count_session_connections(cluster, "UPDATE t SET label = repeat('long', 4000)") > 0


def test_sessions_connect_directly_without_a_proxy(create_cluster):
    cluster = create_cluster(masters=1)
    create_table(cluster)
    for path in (cluster.directory / "gateway-0/data").glob("nyala_proxy_*"):
        path.unlink()
    assert count_session_connections(cluster) == 3


def test_a_session_outlives_the_restart_of_every_tablet_server(create_cluster):
    cluster = create_cluster(masters=1)
    create_table(cluster)
    with cluster.open_connection() as connection:
        connection.execute("SELECT count(*) FROM t")
        cluster.restart_nodes(*cluster.list_node_names("tserver"))
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (100,)
