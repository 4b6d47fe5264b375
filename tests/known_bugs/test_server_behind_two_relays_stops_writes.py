"""Two leaders that would need two relays to reach each other acknowledge no write.

journal/bug-server-behind-two-relays-stops-writes.md has the cause.
"""

import time

import nyala
import pytest
from cluster.test_partitioned_commit_order import create_sole_voter_tables
from faults.network import break_link
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_server_behind_two_relays_stops_writes(create_cluster):
    cluster = create_cluster(tservers=3, masters=1)
    table_name, _ = create_sole_voter_tables(cluster)
    table = nyala.connect(cluster.directory, timeout_seconds=5).open_table(table_name)
    for name in ("tserver-0", "master-0"):
        break_link(cluster, "tserver-1", name)
    break_link(cluster, "tserver-0", "tserver-2")
    # The last reported floors last for 4 s.
    time.sleep(5)
    error_code = None
    try:
        table.insert({"id": [0]})
    except nyala.WriteError as error:
        error_code = error.code
    assert_equal(None, error_code)
