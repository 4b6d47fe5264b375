"""A write makes later queries depend on no tablets beyond those of its rows."""

from cluster_control import wait_until
from sql.statements import try_statement


def test_query_after_an_update_needs_only_the_updated_tablet(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE shipments (id int PRIMARY KEY, weight int)
            WITH (replication_factor = 1, tablets = 6);
        CREATE TABLE depots (id int PRIMARY KEY)""")
    session.execute("INSERT INTO shipments SELECT generate_series(1, 30), 0")
    session.execute("INSERT INTO depots VALUES (1)")
    cluster.kill_nodes("tserver-1")
    probe_session = cluster.open_connection(options="-c statement_timeout=2s")

    def is_available(key):
        return try_statement(probe_session, f"SELECT FROM shipments WHERE id = {key}") != "57014"

    key = wait_until(lambda: next(filter(is_available, range(1, 31)), None))
    with session.transaction():
        session.execute(f"UPDATE shipments SET weight = weight + 1 WHERE id = {key}")
        assert try_statement(session, "TABLE depots") == [(1,)]
