"""A snapshot can show a write without one that another client had finished before it began.

journal/bug-independent-clients-commit-out-of-order.md has the cause.
"""

import nyala
from faults.clock_skew import create_skewed_tables
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_independent_clients_commit_out_of_order(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    create_skewed_tables(cluster)
    fast, slow = (nyala.connect(cluster.directory).open_table(name) for name in ("fast", "slow"))
    for row_count in range(1, 20):
        fast.insert({"id": [row_count]})
        timestamp = slow.insert({"id": [row_count]}).commit_timestamp
        assert_equal(row_count, fast.scan(timestamp=timestamp).read_all().num_rows)
