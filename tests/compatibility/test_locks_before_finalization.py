"""Without remote locks, the tablets check the table behind a view that a block has switched."""

import nyala
from compatibility.test_stored_cluster import create_stopped_cluster
from sql.statements import try_statement


def test_switch_of_a_view_fails_after_a_write_to_its_table(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.6.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    session.execute("""CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1);
        CREATE TABLE other (id int PRIMARY KEY) WITH (tablets = 1); CREATE VIEW v AS TABLE t""")
    table = nyala.connect(cluster.directory).open_table("t")
    for row_id, expected_outcome in enumerate(["40001", "COMMIT"]):
        session.execute("BEGIN; DROP VIEW v; CREATE VIEW v AS TABLE other")
        table.insert({"id": [row_id]})
        assert try_statement(session, "COMMIT") == expected_outcome
        cluster.run_command("upgrade", "finalize")
        # The response to DDL tells the session the new version.
        session.execute(f"CREATE SCHEMA attempt_{row_id}")
