"""A healthy tablet serves nothing while a commit's coordinator and another participant are down.

journal/bugs/open/prepared-work-waits-for-lost-participant.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import nyala
from faults.placement import get_server_names
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_prepared_work_waits_for_lost_participant(create_cluster):
    cluster = create_cluster(
        "--master-flag=--replication-factor=1", masters=1, tservers=2, memory_limit="256MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("CREATE TABLE items (id int PRIMARY KEY) WITH (tablets = 4)")
    orders = nyala.connect(cluster.directory, timeout_seconds=3).open_table("orders")
    (other_server,) = set(cluster.list_node_names("tserver")) - set(
        get_server_names(cluster, "orders")
    )
    session.execute("BEGIN")
    session.execute("INSERT INTO orders VALUES (1)")
    session.execute("INSERT INTO items SELECT generate_series(1, 100)")
    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(other_server)
        executor.submit(session.execute, "COMMIT")
        # The coordinator aborts by itself after 1 s.
        time.sleep(0.2)
        cluster.kill_nodes(*cluster.list_node_names("gateway"))
    try:
        row_count = orders.scan().read_all().num_rows
    except nyala.Error as error:
        row_count = error.code
    cluster.resume_nodes(other_server)
    assert_equal(0, row_count)
