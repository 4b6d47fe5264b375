"""Transaction blocks that PostgreSQL commits without a wait or an error."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from sql.statements import try_statement

CREATE_TABLE = "CREATE TABLE t (id int PRIMARY KEY, value int, other int) WITH (tablets = 1)"
LOAD = "INSERT INTO t SELECT generate_series(1, 200000), 0, 0"
UPSERT = "INSERT INTO t VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET value = t.value + 1"


@pytest.fixture
def sessions(session, open_session):
    session.execute(CREATE_TABLE)
    session.execute(LOAD)
    return session, open_session()


@pytest.mark.parametrize("suffix", ["", " RETURNING id"])
@pytest.mark.parametrize("condition", ["id % 2 = {}", "id / 100001 = {}"])
def test_large_updates_of_disjoint_rows(sessions, condition, suffix):
    for session in sessions:
        session.execute("BEGIN")
    for _ in range(2):
        for index, session in enumerate(sessions):
            session.execute(f"UPDATE t SET value = 1 WHERE {condition.format(index)}{suffix}")
    assert [try_statement(session, "COMMIT") for session in sessions] == ["COMMIT"] * 2


def test_interleaved_small_inserts_of_disjoint_keys(sessions):
    for session in sessions:
        session.execute("BEGIN")
    for key in range(300_000, 304_000):
        sessions[key % 2].execute(f"INSERT INTO t VALUES ({key}) ON CONFLICT DO NOTHING")
    assert [try_statement(session, "COMMIT") for session in sessions] == ["COMMIT"] * 2


def test_an_upsert_outlasts_committed_blocks_on_other_keys(sessions):
    session, other_session = sessions
    session.execute(f"BEGIN; {UPSERT.format(1)}")
    for _ in range(2200):
        other_session.execute("BEGIN; UPDATE t SET value = value + 1 WHERE id = 2; COMMIT")
    assert try_statement(session, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    "write",
    [
        "UPDATE t SET other = 1 WHERE id = 1 AND other = 0",
        "UPDATE t SET other = 1 WHERE id = 1 RETURNING id",
        "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
    ],
)
def test_a_committed_write_of_another_column(sessions, write):
    session, other_session = sessions
    session.execute("BEGIN; UPDATE t SET value = value + 1 WHERE id = 1")
    other_session.execute(f"BEGIN; {write}; COMMIT")
    assert try_statement(session, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
        "UPDATE t SET value = 2 WHERE id = 1 AND value = 1",
    ],
)
def test_a_session_that_repeats_a_skipped_write_starves_no_other(sessions, write):
    session, other_session = sessions
    session.execute("SET statement_timeout = '10s'")
    is_done = threading.Event()

    def repeat_write():
        while not is_done.is_set():
            other_session.execute(f"BEGIN; {write}; COMMIT")

    with ThreadPoolExecutor(1) as pool:
        pool.submit(repeat_write)
        time.sleep(0.3)
        outcome = try_statement(session, f"BEGIN; {write}; COMMIT")
        is_done.set()
    assert outcome == "BEGIN"


def test_a_finished_block_of_another_gateway_is_no_conflict(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    first, second = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    first.execute(f"{CREATE_TABLE}; INSERT INTO t VALUES (1, 0), (2, 0)")
    first.execute(f"BEGIN; {UPSERT.format(1)}")
    second.execute("BEGIN; UPDATE t SET value = 5 WHERE id = 2 RETURNING value; COMMIT")
    first.execute(UPSERT.format(2))
    assert try_statement(first, "COMMIT") == "COMMIT"
