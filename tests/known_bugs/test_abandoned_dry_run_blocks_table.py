"""A dry run that no abort follows blocks its table, although its client no longer waits.

journal/bugs/open/cancelled-dry-run-blocks-table.md has the cause.
"""

import psycopg
import pytest
from faults.dry_runs import interrupt_dry_run
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
@pytest.mark.parametrize(("tablet_count", "kills_gateway"), [(1, False), (2, True)])
def test_abandoned_dry_run_blocks_table(create_cluster, tablet_count, kills_gateway):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="1GiB")
    session = cluster.open_connection("gateway-0")
    interrupt = (lambda: cluster.kill_nodes("gateway-0")) if kills_gateway else session.cancel
    interrupt_dry_run(cluster, session, tablet_count, interrupt)
    reader = cluster.open_connection("gateway-1")
    reader.execute("SET statement_timeout = '5s'")
    try:
        reader.execute("SELECT count(*) FROM notes")
        sqlstate = None
    except psycopg.Error as error:
        sqlstate = error.sqlstate
    assert_equal(None, sqlstate)
