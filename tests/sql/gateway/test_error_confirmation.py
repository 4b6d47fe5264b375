"""An error waits for a confirmation of the catalog no longer than the client allows."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from sql.statements import try_statement

PROBE_TIMEOUT_SECONDS = 10


def test_error_without_the_cluster_obeys_cancellation_and_timeout(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    cluster.kill_nodes("master-0", "tserver-0")
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_statement, session, "TABLE missing_table")
        while wait([outcome], timeout=1).not_done:
            session.cancel()
    assert outcome.result() == "57014"

    session.execute("SET statement_timeout = '1s'")
    start_time = time.monotonic()
    assert try_statement(session, "TABLE missing_table") in ("40001", "57014")
    assert time.monotonic() - start_time < PROBE_TIMEOUT_SECONDS
