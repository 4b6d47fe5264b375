"""The cancellation of a large commit ends its dry run."""

import psycopg
from faults.dry_runs import interrupt_dry_run


def test_table_is_available_after_a_cancelled_dry_run(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="1GiB")
    session = cluster.open_connection()
    error = interrupt_dry_run(cluster, session, 2, session.cancel)
    assert isinstance(error, psycopg.errors.QueryCanceled)

    query = "SELECT sum(tag) FROM notes"
    session.execute("UPDATE notes SET tag = 1 WHERE id BETWEEN 1 AND 10")
    assert session.execute(query).fetchone() == (10,)
    cluster.run_command("check", "notes")
    tserver_names = cluster.list_node_names("tserver")
    cluster.kill_nodes(*tserver_names)
    cluster.start_nodes(*tserver_names)
    assert session.execute(query).fetchone() == (10,)
