"""A query with nyala.max_staleness may miss recent commits of other sessions, and nothing else."""

import time
import uuid

import psycopg
import pytest
from cluster_control import wait_until
from sql.write_comparison import fetch_rows

QUERY = "SELECT min(value) FROM counters"
# It is NULL if the tables are read at different snapshots.
JOIN = "SELECT min(a.value) FROM counters a JOIN copies b USING (id, value)"


class Counters:
    """Two tables whose rows all have one value, a session that raises it, and a stale reader."""

    def __init__(self, open_session):
        self.writer, self.reader = open_session(), open_session()
        for name in ("counters", "copies"):
            self.writer.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, value int)")
            self.writer.execute(f"INSERT INTO {name} SELECT i, 0 FROM generate_series(1, 20) i")
        self.reader.execute("SET nyala.max_staleness = '10s'")
        self.value = 0

    def increment_value(self):
        with self.writer.transaction():
            for name in ("counters", "copies"):
                self.writer.execute(f"UPDATE {name} SET value = value + 1")
        self.value += 1

    def read_value(self, query=QUERY):
        return fetch_rows(self.reader, query)[0][0]

    def miss_commit(self, query=QUERY):
        """Returns once the reader has missed the last commit."""

        def is_stale():
            self.increment_value()
            return self.read_value(query) < self.value

        wait_until(is_stale)


@pytest.fixture
def counters(open_session):
    return Counters(open_session)


@pytest.mark.parametrize(
    "query",
    [QUERY, "SELECT value FROM counters WHERE id = 3", "SELECT value FROM counters", JOIN],
    ids=["aggregate", "key", "stream", "join"],
)
def test_query_misses_only_commits_within_the_bound(counters, query):
    counters.miss_commit(query)
    time.sleep(0.05)
    counters.reader.execute("SET nyala.max_staleness = '50ms'")
    assert counters.read_value(query) == counters.value


def test_read_only_block_may_be_stale(counters):
    counters.reader.execute("BEGIN READ ONLY")
    counters.miss_commit()
    counters.reader.execute("COMMIT")


def test_session_sees_its_own_writes_and_earlier_reads(counters):
    counters.miss_commit()
    counters.reader.execute("INSERT INTO copies VALUES (21, 0)")
    assert counters.read_value() == counters.value

    counters.miss_commit()
    with pytest.raises(psycopg.errors.UniqueViolation):
        counters.reader.execute("INSERT INTO copies VALUES (21, 0)")
    assert counters.read_value() == counters.value

    counters.miss_commit()
    counters.reader.execute("SET nyala.max_staleness = 0")
    assert counters.read_value("SELECT value FROM copies WHERE id = 1") == counters.value
    counters.reader.execute("SET nyala.max_staleness = '10s'")
    assert counters.read_value() == counters.value


def test_other_statements_read_the_latest_snapshot(counters):
    counters.writer.execute("CREATE TABLE results (id int PRIMARY KEY, value int)")
    counters.writer.execute(
        f"CREATE FUNCTION save_value() RETURNS void LANGUAGE plpgsql AS $$ DECLARE found_value int;"
        f" BEGIN {QUERY} INTO found_value; INSERT INTO results VALUES (0, found_value); END $$"
    )
    for statement in (
        "INSERT INTO results SELECT 0, min(value) FROM counters",
        "SELECT save_value()",
        f"DO $$ DECLARE found_value int; BEGIN {QUERY} INTO found_value;"
        " INSERT INTO results VALUES (0, found_value); END $$",
    ):
        counters.miss_commit()
        counters.reader.execute(statement)
        deleted_rows = fetch_rows(counters.writer, "DELETE FROM results RETURNING value")
        assert deleted_rows == [(counters.value,)], statement
    for begin in ("BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"):
        counters.miss_commit()
        counters.reader.execute(begin)
        assert counters.read_value() == counters.value, begin
        counters.reader.execute("COMMIT")


def test_new_privilege_shows_no_earlier_row(counters, schema_name):
    role = f"role_{uuid.uuid4().hex}"
    counters.writer.execute(f"CREATE ROLE {role}")
    counters.writer.execute(f"GRANT USAGE ON SCHEMA {schema_name} TO {role}")
    counters.miss_commit()
    counters.writer.execute(f"GRANT SELECT ON counters TO {role}")
    counters.reader.execute(f"SET ROLE {role}")
    assert counters.read_value() == counters.value

    counters.miss_commit()
    counters.writer.execute(f"REVOKE SELECT ON counters FROM {role}")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        counters.read_value()


@pytest.mark.parametrize("query", [QUERY, JOIN], ids=["aggregate", "join"])
def test_query_follows_own_writes_and_a_truncation_at_once(counters, query):
    counters.miss_commit(query)
    counters.reader.execute("DELETE FROM copies WHERE id = 1")
    assert counters.read_value(query) == counters.value
    counters.miss_commit(query)
    counters.writer.execute("TRUNCATE counters")
    assert counters.read_value(query) is None


def test_negative_bound_is_rejected(session):
    assert fetch_rows(session, "SHOW nyala.max_staleness") == [("0",)]
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        session.execute("SET nyala.max_staleness = -1")
