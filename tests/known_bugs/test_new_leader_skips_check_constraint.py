"""After a restart, a native client stores rows that violate a CHECK constraint added earlier.

journal/bug-new-leader-skips-check-constraint.md has the cause.
"""

import threading
import time
from contextlib import suppress

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVER_NAMES = ["tserver-0", "tserver-1", "tserver-2"]
CLIENT_COUNT = 30
ROW_COUNT = 1000


def write_invalid_rows(table):
    with suppress(nyala.Error):
        table.upsert({"id": list(range(ROW_COUNT)), "weight": [-5] * ROW_COUNT})


def count_invalid_rows_after_restart(cluster, table_name):
    session = cluster.open_connection()
    session.execute(
        f"CREATE TABLE {table_name} (id bigint PRIMARY KEY, weight bigint) WITH (tablets = 30)"
    )
    tables = [nyala.connect(cluster.directory).open_table(table_name) for _ in range(CLIENT_COUNT)]
    session.execute(f"ALTER TABLE {table_name} ADD CHECK (weight > 0) NOT VALID")
    time.sleep(2)  # Every replica applies the change.

    cluster.stop_nodes(*SERVER_NAMES)
    threads = [threading.Thread(target=write_invalid_rows, args=(table,)) for table in tables]
    for thread in threads:
        thread.start()
        time.sleep(0.013)  # Spreads the retries over their interval.
    cluster.start_nodes(*SERVER_NAMES)
    for thread in threads:
        thread.join()
    return session.execute(f"SELECT count(*) FROM {table_name}").fetchone()[0]


@timing_dependent_bug
def test_new_leader_skips_check_constraint(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=2", masters=1, memory_limit="256MiB")
    assert_equal(
        [0, 0, 0],
        [count_invalid_rows_after_restart(cluster, f"parcels_{index}") for index in range(3)],
    )
