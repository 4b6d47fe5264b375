"""A SQL load that checks every result, for the tests of operations."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster_control import wait_until

ROW_COUNT = 200


def get_cluster_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def wait_until_healthy(cluster):
    def is_healthy():
        health = get_cluster_status(cluster)["health"]
        return not any(count for name, count in health.items() if name != "tablet_count")

    wait_until(is_healthy)


def create_counters(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, n int) WITH (tablets = 12)")
        connection.execute("INSERT INTO counters SELECT generate_series(1, %s), 0", [ROW_COUNT])


@contextlib.contextmanager
def run_checked_load(cluster):
    """Increments every row repeatedly. No statement may fail, and each must apply exactly once."""
    should_stop = threading.Event()

    def increment_rows():
        with cluster.open_connection() as connection:
            (expected,) = connection.execute("SELECT max(n) FROM counters").fetchone()
            while not should_stop.wait(0.01):
                connection.execute("UPDATE counters SET n = n + 1")
                expected += 1
                actual = connection.execute("SELECT count(*), min(n), max(n) FROM counters")
                assert actual.fetchone() == (ROW_COUNT, expected, expected)

    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(increment_rows)
        try:
            yield
        finally:
            should_stop.set()
        load.result()
    wait_until_healthy(cluster)
    cluster.run_command("check")
