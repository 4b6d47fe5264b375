"""A sole master that loses the file `witnessed-time` forgets the clock of a stopped server.

journal/bugs/open/rebuilt-masters-forget-witnessed-time.md has the cause.
"""

import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug
from process.cluster.test_witnessed_time import check_order_across_fault


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_writes_stay_ordered_without_the_saved_time(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)

    def remove_file(name):
        (cluster.directory / name / "witnessed-time").unlink()

    assert_equal(True, check_order_across_fault(cluster, remove_file))
