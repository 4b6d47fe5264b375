"""See journal/bugs/open/consumer-misses-deletion-after-master-recovery.md."""

from known_bugs.marks import assert_equal, timing_dependent_bug
from process.cluster.test_recovered_catalog import read_survivor_command, recover_masters
from sql.statements import try_statement

OPEN_BATCH = "SELECT * FROM nyala.open_change_batch('orders', 'warehouse')"


@timing_dependent_bug
def test_a_missed_batch_is_repeated_or_rejected(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("SELECT nyala.create_consumer('orders', 'warehouse')")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("INSERT INTO orders VALUES (1)")
    missed_batch = session.execute(OPEN_BATCH).fetchall()
    with recover_masters(cluster, command) as session:
        assert_equal(True, try_statement(session, OPEN_BATCH) in (missed_batch, "72000"))
