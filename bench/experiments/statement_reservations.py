"""Measures what transaction blocks would pay if each write statement reserved its keys.

Usage: PYTHONPATH=bench python bench/experiments/statement_reservations.py

The transactions run on a local cluster, and this client emulates the reservations: taking one costs
a replicated write, a later writer waits for it, and one that is idle for IDLE_TIMEOUT is broken,
which aborts its holder. See
journal/bugs/fixed/transactions/rolled-back-write-shows-earlier-value.md.
"""

import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from interface_rates import run_cluster

IDLE_TIMEOUT = 0.7
RUN_DURATION = 5


class Reservation:
    def __init__(self) -> None:
        self.condition = threading.Condition()
        self.holder_id: int | None = None
        self.expiry_time = 0.0

    def acquire_key(self, session_id: int) -> None:
        with self.condition:
            while self.holder_id is not None and time.monotonic() < self.expiry_time:
                self.condition.wait(self.expiry_time - time.monotonic())
            self.holder_id = session_id
            self.expiry_time = time.monotonic() + IDLE_TIMEOUT

    def commit_holder(self, session_id: int, session: psycopg.Connection) -> bool:
        with self.condition:
            if self.holder_id != session_id:
                session.execute("ROLLBACK")
                return False
            self.holder_id = None
            self.condition.notify_all()
            return try_commit(session)


def try_commit(session: psycopg.Connection) -> bool:
    try:
        session.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        return False
    return True


def count_commits(dsn: str, session_count: int, idle_time: float, uses_reservations: bool) -> int:
    reservation = Reservation()
    end_time = time.monotonic() + RUN_DURATION

    def run_session(session_id: int) -> int:
        commit_count = 0
        with psycopg.connect(dsn, autocommit=True) as session:
            while time.monotonic() < end_time:
                if uses_reservations:
                    reservation.acquire_key(session_id)
                    session.execute("UPDATE counters SET value = 0 WHERE id = 2")
                session.execute("BEGIN")
                session.execute(
                    "UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value"
                )
                time.sleep(idle_time)
                is_committed = (
                    reservation.commit_holder(session_id, session)
                    if uses_reservations
                    else try_commit(session)
                )
                commit_count += is_committed and time.monotonic() < end_time
        return commit_count

    with ThreadPoolExecutor(session_count) as executor:
        return sum(executor.map(run_session, range(session_count)))


def run_experiment(dsn: str) -> None:
    with psycopg.connect(dsn, autocommit=True) as session:
        session.execute("CREATE TABLE counters (id int PRIMARY KEY, value int) WITH (tablets = 1)")
        session.execute("INSERT INTO counters VALUES (1, 0), (2, 0)")
    for session_count, idle_time in (1, 0), (8, 0.02), (2, 1):
        counts = [
            count_commits(dsn, session_count, idle_time, uses_reservations)
            for uses_reservations in (False, True) * 3
        ]
        print(f"{session_count=} {idle_time=} optimistic={counts[::2]} reserved={counts[1::2]}")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as name,
        run_cluster(Path(name) / "cluster", 3, "--memory-limit=512MiB") as status,
    ):
        run_experiment(status["dsn"])
