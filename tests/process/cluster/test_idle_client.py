"""A blocking client notices the connections that closed while it was idle."""

import nyala


def commit_row(client, table):
    """Returns the error code, or None."""
    try:
        with client.create_transaction() as transaction:
            transaction.upsert(table, [{"id": 1}])
    except nyala.Error as error:
        return error.code
    return None


def test_idle_client_commits_after_a_truncation_and_a_restart(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE events (id int PRIMARY KEY) WITH (tablets = 1)")
    client = nyala.connect(cluster.directory)
    table = client.open_table("events")
    assert commit_row(client, table) is None
    session.execute("TRUNCATE events")
    cluster.kill_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    assert commit_row(client, table) is None
