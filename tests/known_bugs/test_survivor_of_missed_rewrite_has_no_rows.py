"""A tablet server that has missed a rewrite deletes its rows, which may be the last copy.

journal/bugs/open/survivor-of-missed-rewrite-has-no-rows.md has the cause.
"""

import nyala
from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug

LOST_SERVERS = ["tserver-1", "tserver-2"]


@deterministic_bug
def test_survivor_of_missed_rewrite_has_no_rows(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY, speed int) WITH (tablets = 1)")
    session.execute("INSERT INTO trucks SELECT id, id FROM generate_series(1, 100) id")
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    cluster.kill_nodes("tserver-0")
    session.execute("ALTER TABLE trucks ALTER speed SET NOT NULL")
    for name in LOST_SERVERS:
        cluster.wipe_node(name)
    cluster.start_nodes("tserver-0", *LOST_SERVERS, wait=False)
    wait_until(lambda: "of trucks" in cluster.run_command("recover", check=False).stdout)
    cluster.run_command("recover", "--accept-data-loss", check=False)
    try:
        table = nyala.connect(cluster.directory, timeout_seconds=5).open_table("trucks")
        row_count = table.scan().read_all().num_rows
    except nyala.Error as error:
        row_count = error.code
    assert_equal(100, row_count)
