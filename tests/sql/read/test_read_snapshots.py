"""Which snapshot a statement, a cursor and a transaction read."""

import threading
import uuid

import psycopg
import pytest

LOCK_ID = 4711


class Sessions:
    """A reader and a writer of the tables `first` and `second`, whose rows all have one version."""

    def __init__(self, cluster):
        self.schema = f"snapshots_{uuid.uuid4().hex[:12]}"
        options = f"-c search_path={self.schema}"
        self.reader = cluster.open_connection(options=options)
        self.writer = cluster.open_connection(options=options)
        self.version = 0
        self.writer.execute(f"CREATE SCHEMA {self.schema}")
        for table in ("first", "second"):
            self.writer.execute(
                f"CREATE TABLE {table} (id integer PRIMARY KEY, version integer) WITH (tablets = 4)"
            )
        for name, volatility in (("read_second", "STABLE"), ("reread_second", "VOLATILE")):
            self.writer.execute(
                f"CREATE FUNCTION {name}() RETURNS integer {volatility} LANGUAGE plpgsql"
                " AS 'BEGIN RETURN (SELECT max(version) FROM second); END'"
            )
        self.write_next_version()

    def close_sessions(self):
        self.reader.close()
        self.writer.execute(f"DROP SCHEMA {self.schema} CASCADE")
        self.writer.close()

    def write_next_version(self):
        self.version += 1
        for table in ("first", "second"):
            self.writer.execute(
                f"INSERT INTO {table} SELECT generate_series(1, 20), {self.version}"
                " ON CONFLICT (id) DO UPDATE SET version = excluded.version"
            )
        return self.version

    def read_value(self, query):
        return self.reader.execute(query).fetchone()[0]

    def read_during_write(self, query):
        """Writes the next version while `query` waits for the advisory lock LOCK_ID."""
        rows = []
        self.writer.execute(f"SELECT pg_advisory_lock({LOCK_ID})")
        thread = threading.Thread(target=lambda: rows.extend(self.reader.execute(query)))
        thread.start()
        is_waiting = f"SELECT count(*) > 0 FROM pg_locks WHERE objid = {LOCK_ID} AND NOT granted"
        while thread.is_alive() and not self.writer.execute(is_waiting).fetchone()[0]:
            thread.join(0.01)
        self.write_next_version()
        self.writer.execute(f"SELECT pg_advisory_unlock({LOCK_ID})")
        thread.join()
        return rows


@pytest.fixture(scope="module")
def sessions(cluster):
    sessions = Sessions(cluster)
    yield sessions
    sessions.close_sessions()


def test_each_statement_reads_the_latest_commit(sessions):
    for _ in range(10):
        version = sessions.write_next_version()
        assert sessions.read_value("SELECT version FROM second WHERE id = 7") == version
        assert sessions.read_value("SELECT min(version) FROM second") == version
        assert sessions.read_value("SELECT min(a.version) FROM first a, second b") == version
        commit_timestamp = sessions.writer.execute("SHOW nyala.last_commit_timestamp").fetchone()[0]
        assert int(sessions.read_value("SHOW nyala.last_snapshot_timestamp")) >= int(
            commit_timestamp
        )


@pytest.mark.parametrize(
    "later_read",
    [
        "(SELECT max(version) FROM second)",
        "(SELECT version FROM second WHERE id = first.id + 1)",
        "read_second()",
    ],
)
def test_statement_reads_one_snapshot(sessions, later_read):
    version = sessions.version
    query = (
        f"SELECT version, pg_advisory_xact_lock({LOCK_ID})::text, {later_read}"
        " FROM first WHERE id = 1"
    )
    assert sessions.read_during_write(query) == [(version, "", version)]


def test_functions_of_a_statement_without_scans_share_a_snapshot(sessions):
    version = sessions.version
    query = f"SELECT read_second(), pg_advisory_xact_lock({LOCK_ID})::text, read_second()"
    assert sessions.read_during_write(query) == [(version, "", version)]


def test_volatile_function_sees_later_commits(sessions):
    version = sessions.version
    query = (
        f"SELECT version, pg_advisory_xact_lock({LOCK_ID})::text, reread_second(), read_second()"
        " FROM first WHERE id = 1"
    )
    assert sessions.read_during_write(query) == [(version, "", version + 1, version)]


def test_stable_function_in_a_simple_expression_reads_one_snapshot(sessions):
    sessions.writer.execute(f"""
        CREATE FUNCTION compare_tables() RETURNS integer STABLE LANGUAGE plpgsql AS $$
        DECLARE earlier integer := (SELECT max(version) FROM first);
        BEGIN
            PERFORM pg_advisory_xact_lock({LOCK_ID});
            RETURN (SELECT max(version) FROM second) - earlier;
        END $$;
        CREATE FUNCTION call_comparison() RETURNS integer LANGUAGE plpgsql
        AS 'BEGIN RETURN compare_tables(); END'
    """)
    assert sessions.read_during_write("SELECT call_comparison()") == [(0,)]


def test_repeatable_read_takes_its_snapshot_at_the_first_query(sessions):
    version = sessions.version
    sessions.reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    sessions.write_next_version()
    actual_version = sessions.read_value("SELECT max(version) FROM first")
    sessions.reader.execute("ROLLBACK")
    assert actual_version == version


def test_read_committed_transaction_sees_new_commits(sessions):
    with sessions.reader.transaction():
        version = sessions.read_value("SELECT max(version) FROM first")
        sessions.write_next_version()
        assert sessions.read_value("SELECT max(version) FROM first") == version + 1


def test_repeatable_read_keeps_its_snapshot_for_all_tables(sessions):
    sessions.reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    version = sessions.read_value("SELECT version FROM first WHERE id = 1")
    sessions.write_next_version()
    assert sessions.read_value("SELECT max(version) FROM first") == version
    assert sessions.read_value("SELECT read_second()") == version
    sessions.writer.execute("CREATE TABLE newer (id integer PRIMARY KEY) WITH (tablets = 1)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        sessions.reader.execute("SELECT * FROM newer")
    sessions.reader.execute("ROLLBACK")
    assert sessions.read_value("SELECT max(version) FROM first") == version + 1


def test_snapshot_timestamp_reads_the_past(sessions):
    version = sessions.read_value("SELECT max(version) FROM first")
    timestamp = sessions.read_value("SHOW nyala.last_snapshot_timestamp")
    sessions.write_next_version()
    with sessions.reader.transaction():
        sessions.reader.execute(f"SET LOCAL nyala.snapshot_timestamp = {timestamp}")
        assert sessions.read_value("SELECT max(version) FROM first") == version
        assert sessions.read_value("SELECT version FROM second WHERE id = 3") == version
        assert sessions.read_value("SHOW nyala.last_snapshot_timestamp") == timestamp
    assert sessions.read_value("SELECT max(version) FROM first") == version + 1


@pytest.mark.parametrize("timestamp", [1, 2**63 - 1])
def test_rejects_snapshot_that_cannot_be_served(sessions, timestamp):
    with pytest.raises(psycopg.DatabaseError), sessions.reader.transaction():
        sessions.reader.execute(f"SET LOCAL nyala.snapshot_timestamp = {timestamp}")
        sessions.reader.execute("SELECT count(*) FROM first")


@pytest.mark.parametrize("value", ["-1", "'noon'", "1.5", str(2**63)])
def test_rejects_malformed_snapshot_timestamp(sessions, value):
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        sessions.reader.execute(f"SET nyala.snapshot_timestamp = {value}")


@pytest.mark.parametrize("query", ["SELECT version FROM first", "SELECT read_second()"])
def test_cursor_reads_the_snapshot_of_its_declaration(sessions, query):
    version = sessions.version
    with sessions.reader.transaction():
        sessions.reader.execute(f"DECLARE versions CURSOR FOR {query}")
        sessions.write_next_version()
        assert sessions.read_value("SELECT max(version) FROM first") == version + 1
        assert set(sessions.reader.execute("FETCH ALL versions")) == {(version,)}


def test_scrollable_held_cursor_returns_the_same_rows_in_both_directions(sessions):
    version = sessions.version
    with sessions.reader.transaction():
        sessions.reader.execute("DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT * FROM first")
        leading_rows = sessions.reader.execute("FETCH 5 held").fetchall()
        sessions.write_next_version()
        assert sessions.read_value("FETCH PRIOR held") == leading_rows[3][0]
    sessions.reader.execute("MOVE ABSOLUTE 0 held")
    rows = sessions.reader.execute("FETCH ALL held").fetchall()
    assert rows[:5] == leading_rows
    assert sorted(rows) == [(row_id, version) for row_id in range(1, 21)]
    assert sessions.reader.execute("FETCH BACKWARD ALL held").fetchall() == rows[::-1]
    sessions.reader.execute("CLOSE held")
