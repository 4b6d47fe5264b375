"""A scan that omits a range whose addition recovered masters have missed.

journal/bugs/open/table-serves-without-missed-range.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from process.cluster.test_recovered_catalog import recover_without_server_of_missed_partition
from sql.statements import try_statement


@deterministic_bug
def test_scan_omits_missed_range_whose_server_is_down(create_cluster):
    with recover_without_server_of_missed_partition(create_cluster) as (_, session):
        outcomes = [try_statement(session, "SELECT count(*) FROM trips") for _ in range(3)]
    # An error is a string.
    assert_equal([], [rows for rows in outcomes if isinstance(rows, list) and rows != [(100,)]])
