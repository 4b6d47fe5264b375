"""Runs a statement of one session in the middle of another session's statement."""

import random
from concurrent.futures import ThreadPoolExecutor

from cluster_control import wait_until
from sql.write_comparison import fetch_value

# A true condition, which waits for the concurrent statement of run_with_pause.
PAUSE = "pg_advisory_xact_lock_shared(current_setting('test.lock_id')::bigint) IS NOT NULL"


def run_with_pause(session, run_statement, other_session, concurrent_statement):
    """Returns `run_statement()`, during whose first PAUSE `concurrent_statement` commits."""
    lock_id = random.getrandbits(62)
    session.execute(f"SET test.lock_id = '{lock_id}'")
    other_session.execute(f"SELECT pg_advisory_lock({lock_id})")
    is_paused = f"SELECT pg_backend_pid() = ANY (pg_blocking_pids({session.info.backend_pid}))"
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(run_statement)
        try:
            wait_until(lambda: result.done() or fetch_value(other_session, is_paused))
            assert not result.done(), result.result()
            other_session.execute(concurrent_statement)
        finally:
            other_session.execute(f"SELECT pg_advisory_unlock({lock_id})")
        return result.result()
