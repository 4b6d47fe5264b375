"""Times driver batches, large writes and hot rows, in autocommit and in transaction blocks.

Usage: SCRIPT CONNINFO [batches] [large] [hot] [queue]
"""

import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from statistics import median

import psycopg

BATCH_ROW_COUNT = 1000
LARGE_ROW_COUNT = 1_000_000
GUARD = "ON CONFLICT (id) DO UPDATE SET value = excluded.value WHERE excluded.value > costs.value"


def open_connection() -> psycopg.Connection:
    return psycopg.connect(sys.argv[1], autocommit=True)


@contextmanager
def record_duration(durations: list[float]) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    durations.append((time.monotonic() - start_time) * 1000)


def create_table(connection: psycopg.Connection, row_count: int = 0) -> None:
    connection.execute("DROP TABLE IF EXISTS costs")
    connection.execute("CREATE TABLE costs (id bigint PRIMARY KEY, value bigint)")
    connection.execute("INSERT INTO costs SELECT generate_series(1, %s::int), 0", [row_count])


def check_sum(connection: psycopg.Connection, expected_sum: int) -> None:
    actual_sum = connection.execute("SELECT sum(value) FROM costs").fetchall()[0][0]
    if actual_sum != expected_sum:
        raise AssertionError(f"wrong sum: expected={expected_sum} actual={actual_sum}")


def time_batches(connection: psycopg.Connection) -> None:
    for name, suffix in [("insert", ""), ("guarded upsert", GUARD)]:
        one_row = f"INSERT INTO costs VALUES (%s::bigint, 1) {suffix}".encode()
        all_rows = one_row.replace(b"1)", b"1)" + b", (%s::bigint, 1)" * (BATCH_ROW_COUNT - 1))
        for is_block in (False, True):
            create_table(connection)
            batch_durations: list[float] = []
            statement_durations: list[float] = []
            begin_block = connection.transaction if is_block else nullcontext
            for _ in range(20):
                keys = random.sample(range(1 << 40, 1 << 62), 2 * BATCH_ROW_COUNT)
                with record_duration(batch_durations), begin_block():
                    connection.cursor().executemany(one_row, [[key] for key in keys[::2]])
                with record_duration(statement_durations), begin_block():
                    connection.execute(all_rows, keys[1::2])
            check_sum(connection, 40 * BATCH_ROW_COUNT)
            print(
                f"{name}, {is_block=}: executemany {median(batch_durations):.1f} ms, "
                f"one statement {median(statement_durations):.1f} ms"
            )


def time_large_writes(connection: psycopg.Connection) -> None:
    insert = f"INSERT INTO costs SELECT generate_series(1, {LARGE_ROW_COUNT}), 1"
    for is_block in (False, True):
        create_table(connection)
        for statement in (
            insert,
            "UPDATE costs SET value = 2",
            "UPDATE costs SET value = value + 1",
        ):
            durations: list[float] = []
            block = connection.transaction() if is_block else nullcontext()
            with record_duration(durations), block, record_duration(durations):
                connection.execute(statement.encode())
            print(
                f"{statement}, {is_block=}: {durations[0]:.0f} ms, committed {durations[1]:.0f} ms"
            )
        check_sum(connection, 3 * LARGE_ROW_COUNT)


def time_hot_blocks(connection: psycopg.Connection) -> None:
    update_durations: list[float] = []
    block_durations: list[float] = []

    def run_blocks(statement: str) -> None:
        with open_connection() as session:
            for _ in range(300):
                try:
                    with record_duration(block_durations), session.transaction():
                        with record_duration(update_durations):
                            session.execute(statement.encode())
                except psycopg.errors.SerializationFailure:
                    continue

    for session_count, suffix in [(1, ""), (4, ""), (4, "RETURNING value")]:
        create_table(connection, 1)
        update_durations.clear()
        block_durations.clear()
        start_time = time.monotonic()
        with ThreadPoolExecutor(session_count) as pool:
            statement = f"UPDATE costs SET value = value + 1 WHERE id = 1 {suffix}"
            list(pool.map(run_blocks, [statement] * session_count))
        rate = len(block_durations) / (time.monotonic() - start_time)
        check_sum(connection, len(block_durations))
        print(
            f"{session_count} sessions {suffix}: {rate:.0f} commits/s, "
            f"UPDATE {median(update_durations):.2f} ms, block {median(block_durations):.2f} ms"
        )


def time_queue(connection: psycopg.Connection) -> None:
    for session_count in (4, 32, 300):
        create_table(connection, 4)
        sessions = [open_connection() for _ in range(session_count)]

        def update_rows(session: psycopg.Connection, count: int = 300 // session_count) -> int:
            with session:
                update = "UPDATE costs SET value = value + 1 WHERE id IN (1, 2, 3, 4)"
                return sum(session.execute(update).rowcount for _ in range(count))

        durations: list[float] = []
        with record_duration(durations), ThreadPoolExecutor(session_count) as pool:
            row_count = sum(pool.map(update_rows, sessions))
        check_sum(connection, row_count)
        print(
            f"{row_count // 4} updates of 4 rows, {session_count} sessions: {durations[0]:.0f} ms"
        )


SCENARIOS = {
    "batches": time_batches,
    "large": time_large_writes,
    "hot": time_hot_blocks,
    "queue": time_queue,
}

if __name__ == "__main__":
    with open_connection() as main_connection:
        for scenario_name in sys.argv[2:] or SCENARIOS:
            SCENARIOS[scenario_name](main_connection)
