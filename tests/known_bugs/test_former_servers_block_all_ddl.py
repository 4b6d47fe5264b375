"""Once half of the tablet servers that a cluster has ever had are dead, a killed gateway makes all
DDL fail for good.

journal/bug-former-servers-block-all-ddl.md has the cause.
"""

import json
import time

import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_former_servers_block_all_ddl(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=3")

    def get_health():
        return json.loads(cluster.run_command("status", "--json").stdout)["health"]

    cluster.open_connection().execute("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.run_command("cluster", "start", "--tservers", 6)
    for index in range(3):
        cluster.kill_nodes(f"tserver-{index}")
        time.sleep(5)
        assert poll_until(
            lambda: get_health()["under_replicated_count"] + get_health()["moving_count"] == 0
        )
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    session = cluster.open_connection()
    sqlstates = []
    for index in range(2):
        try:
            session.execute(f"CREATE ROLE analyst_{index}")
        except psycopg.Error as error:
            sqlstates.append(error.sqlstate)
    print(get_health())
    assert_equal([], sqlstates)
