"""With one broken link between tablet servers, TRUNCATE makes a table unavailable until the repair.

journal/bug-broken-link-blocks-truncate.md has the cause.
"""

import time

import psycopg
import pytest
from faults.network import assign_group_ids, break_link
from known_bugs.marks import assert_equal, timing_dependent_bug

STATEMENTS = [
    "TRUNCATE prices",
    "SELECT count(*) FROM prices",
]


def get_sqlstate(session, statement):
    start_time = time.monotonic()
    try:
        session.execute(statement)
    except psycopg.Error as error:
        print(f"{statement}: {error.sqlstate} after {time.monotonic() - start_time:.0f} s: {error}")
        return error.sqlstate
    return None


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_broken_link_blocks_truncate(create_cluster):
    cluster = create_cluster(memory_limit="512MiB")
    assign_group_ids(cluster, "tserver-0", "tserver-1")
    session = cluster.open_connection()
    session.execute("CREATE TABLE prices (id int PRIMARY KEY)")
    time.sleep(3)  # Each server then leads two tablets.
    break_link(cluster, "tserver-0", "tserver-1")
    time.sleep(5)  # The servers then use the relay.
    # The first row's tablet is a commit's home, so these commits have homes on all servers.
    for first_key in range(1_000, 13_000, 1_000):
        with cluster.open_connection() as writer:
            writer.execute(
                f"INSERT INTO prices SELECT generate_series({first_key}, {first_key + 99})"
            )
    assert_equal(
        [None] * len(STATEMENTS), [get_sqlstate(session, statement) for statement in STATEMENTS]
    )
