"""See journal/bugs/open/moved-tablet-is-unreachable-without-masters.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_a_moved_single_replica_is_found_without_masters(create_cluster):
    cluster = create_cluster("--master-flag=--replication-factor=1", masters=1, tservers=3)
    session = cluster.open_connection()
    session.execute("CREATE TABLE notes (id int PRIMARY KEY) WITH (tablets = 3)")
    session.execute("INSERT INTO notes SELECT generate_series(1, 100)")
    expected = try_statement(session, "SELECT count(*) FROM notes")

    cluster.run_command("server", "decommission", cluster.get_node("tserver-0")["address"])
    cluster.kill_nodes("master-0")

    session.execute("SET statement_timeout = '10s'")
    assert_equal(expected, try_statement(session, "SELECT count(*) FROM notes"))
