"""An inserted key conflicts with its use by others, however many rows come and go beside it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement
from sql.write_comparison import fetch_rows

INSERTIONS = [
    "INSERT INTO queue VALUES (3)",
    "INSERT INTO queue VALUES (3) ON CONFLICT DO NOTHING",
    "INSERT INTO queue VALUES (3) ON CONFLICT (id) DO UPDATE SET value = 1",
]
USE_KEY = "INSERT INTO queue VALUES (3); INSERT INTO log VALUES (1); DELETE FROM queue"
USE_OTHER_KEYS = "INSERT INTO queue SELECT generate_series(10, 3000); DELETE FROM queue"


@pytest.fixture
def other_session(session, open_session):
    session.execute("""CREATE TABLE queue (id int PRIMARY KEY, value int) WITH (tablets = 1);
                       CREATE TABLE log (id int PRIMARY KEY) WITH (tablets = 1)""")
    return open_session()


@pytest.mark.parametrize(
    "last_statement", ["SELECT", "INSERT INTO log VALUES (2)", "COMMENT ON TABLE log IS 'DDL'"]
)
def test_a_block_conflicts_only_on_its_own_key(session, other_session, last_statement):
    for insertion in INSERTIONS:
        for concurrent_statement, expected in [(USE_KEY, "40001"), ("SELECT", "COMMIT")]:
            session.execute("DELETE FROM queue; DELETE FROM log")
            session.execute(f"BEGIN; {insertion}; TABLE log")
            other_session.execute(concurrent_statement)
            other_session.execute(USE_OTHER_KEYS)
            session.execute(last_statement)
            assert try_statement(session, "COMMIT") == expected, insertion


def test_inserts_into_many_forgetting_tables_commit(session, other_session):
    tables = [f"queue_{index}" for index in range(17)]
    for table in tables:
        session.execute(f"CREATE TABLE {table} (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("BEGIN")
    for table in tables:
        session.execute(f"INSERT INTO {table} VALUES (3)")
    for table in tables:
        other_session.execute(USE_OTHER_KEYS.replace("queue", table))
    session.execute("TABLE log")
    assert try_statement(session, "COMMIT") == "COMMIT"


def test_an_autocommit_statement_is_retried(session, other_session):
    statement = f"""DO $$BEGIN {INSERTIONS[0]};
                    UPDATE queue SET value = (SELECT count(*) FROM log); PERFORM {PAUSE}; END$$"""
    concurrent_statements = f"{USE_KEY}; COMMIT; {USE_OTHER_KEYS}"
    run_with_pause(
        session, lambda: session.execute(statement), other_session, concurrent_statements
    )
    assert fetch_rows(session, "TABLE queue") == [(3, 1)]


def test_inserts_commit_while_the_tablet_keeps_forgetting(session, other_session):
    def insert_rows():
        for key in range(-10, 0):
            session.execute(f"""DO 'BEGIN INSERT INTO queue VALUES ({key}); PERFORM FROM log;
                                PERFORM pg_sleep(0.1); END'""")

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(insert_rows)
        while not result.done():
            other_session.execute(f"{USE_OTHER_KEYS} WHERE id > 0")
        result.result()
    assert fetch_rows(session, "SELECT count(*) FROM queue") == [(10,)]


@pytest.mark.parametrize("insertion", [*INSERTIONS, f"{INSERTIONS[1]} RETURNING id"])
def test_a_key_that_another_row_had_at_the_query_conflicts(session, other_session, insertion):
    session.execute(f"BEGIN; {insertion}")
    other_session.execute(insertion)
    session.execute("INSERT INTO queue VALUES (4); TABLE log")
    other_session.execute("INSERT INTO log VALUES (1); DELETE FROM queue")
    assert try_statement(session, "COMMIT") == "40001"
    session.execute("BEGIN; INSERT INTO queue VALUES (4)")
    other_session.execute(f"{insertion}; DELETE FROM queue")
    session.execute(f"{insertion}; TABLE log")
    assert try_statement(session, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    ("row_count", "last_statement"),
    [(30000, "SELECT"), (200000, "SELECT"), (100000, "CREATE SCHEMA added")],
)
def test_a_load_commits_while_the_tablet_keeps_forgetting(
    create_cluster, row_count, last_statement
):
    cluster = create_cluster(masters=1, tservers=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""CREATE TABLE queue (id int PRIMARY KEY)
                       WITH (tablets = 1, history_window = '10min')""")
    session.execute(f"BEGIN; INSERT INTO queue SELECT -generate_series(1, {row_count})")
    session.execute(f"SELECT FROM queue WHERE id = 0; {last_statement}")
    with ThreadPoolExecutor(1) as pool:
        other_session.execute(USE_OTHER_KEYS)
        result = pool.submit(try_statement, session, "COMMIT")
        while not result.done():
            other_session.execute(f"{USE_OTHER_KEYS} WHERE id > 0")
    assert result.result() == "COMMIT"
