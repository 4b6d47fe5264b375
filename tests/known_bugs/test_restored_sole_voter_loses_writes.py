"""The only voter of a group starts from an older image of its disk and serves, although its boot
record refutes the image.

journal/bug-restored-sole-voter-loses-writes.md has the cause.
"""

import signal
import time

import psycopg
from faults.disks import restore_images, save_images
from known_bugs.marks import assert_equal, timing_dependent_bug


def run_across_restore(create_cluster, name, statement, query):
    """Returns the value of `query`, or None if it fails."""
    cluster = create_cluster(
        "--master-flag=--replication-factor=1", masters=1, tservers=1, gateways=2
    )
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE tickets (id int PRIMARY KEY, number bigserial) WITH (tablets = 1)"
    )
    session.execute("INSERT INTO tickets VALUES (0, 0)")
    time.sleep(3)
    cluster.send_signal(signal.SIGSTOP, name)
    save_images(cluster, name)
    cluster.send_signal(signal.SIGCONT, name)
    session.execute(statement)
    cluster.kill_nodes("master-0", "tserver-0")
    restore_images(cluster, name)
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    time.sleep(3)
    try:
        return (
            cluster.open_connection("gateway-1", options="-c statement_timeout=15s")
            .execute(query)
            .fetchone()[0]
        )
    except psycopg.Error as error:
        print(error)


@timing_dependent_bug
def test_restored_sole_voter_loses_writes(create_cluster):
    row_count = run_across_restore(
        create_cluster,
        "tserver-0",
        "INSERT INTO tickets SELECT i, i FROM generate_series(1, 100) i",
        "SELECT count(*) FROM tickets WHERE id > 0",
    )
    is_repeated = run_across_restore(
        create_cluster,
        "master-0",
        "INSERT INTO tickets SELECT generate_series(1, 100)",
        "SELECT nextval('tickets_number_seq') <= max(number) FROM tickets",
    )
    assert_equal(
        {"row_count": None if row_count is None else 100, "is_value_repeated": False},
        {"row_count": row_count, "is_value_repeated": bool(is_repeated)},
    )
