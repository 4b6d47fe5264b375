"""The order of independent clients' writes while an NTP daemon slews one server's clocks."""

import itertools
import time

import nyala
import pytest
from faults.clock_slew import restart_with_slewed_clock
from faults.placement import get_server_names


@pytest.mark.parametrize("slew_ppm", [5000, 83333])
def test_writes_stay_ordered_while_a_clock_is_slewed(create_cluster, slew_ppm):
    cluster = create_cluster(tservers=2, masters=1)
    with cluster.open_connection() as connection:
        for name in ("fast", "slow"):
            connection.execute(
                f"CREATE TABLE {name} (id bigint PRIMARY KEY)"
                f" WITH (tablets = 1, replication_factor = 1)"
            )
    (slow_server,) = get_server_names(cluster, "slow")
    assert get_server_names(cluster, "fast") != [slow_server]
    restart_with_slewed_clock(cluster, slow_server, period_milliseconds=5000, slew_ppm=slew_ppm)
    fast, slow = (nyala.connect(cluster.directory).open_table(name) for name in ("fast", "slow"))
    deadline = time.monotonic() + 5
    previous_timestamp = 0
    for key, table in enumerate(itertools.cycle((fast, slow))):
        timestamp = table.insert({"id": [key]}).commit_timestamp
        assert timestamp > previous_timestamp, f"{key=}"
        previous_timestamp = timestamp
        if time.monotonic() > deadline:
            break
