"""The order of independent clients' writes on servers whose wall clocks differ."""

import nyala
from faults.clock_skew import create_skewed_tables


def test_snapshot_includes_the_writes_acknowledged_before_its_last_write(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    create_skewed_tables(cluster)
    fast, slow = (nyala.connect(cluster.directory).open_table(name) for name in ("fast", "slow"))
    for row_count in range(1, 50):
        for first, second in ((fast, slow), (slow, fast)):
            key = 2 * row_count + (first is fast)
            first.insert({"id": [key]})
            timestamp = second.insert({"id": [key]}).commit_timestamp
            assert key in first.scan(timestamp=timestamp).read_all()["id"].to_pylist()
