"""Changes of a publication that no read of the source's catalog sees in time."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import poll_until, wait_until
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication

pytestmark = pytest.mark.slow

WAITER_QUERY = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture
def source(cluster):
    with run_postgres_server(cluster, wal_level="logical") as server:
        yield server


@pytest.fixture
def stream(cluster, source):
    with open_replication(cluster, source) as replication:
        yield replication


def suspend_filters(stream, statements):
    schema = f"TABLES IN SCHEMA {stream.name}"
    alter = f"ALTER PUBLICATION {stream.name}"
    return [f"{alter} ADD {schema}", statements, f"{alter} DROP {schema}"]


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize(
    "statements",
    [
        "INSERT INTO t VALUES (2), (500)",
        "UPDATE t SET id = 500 WHERE id = 1",
        # The message omits the unchanged TOAST value.
        "UPDATE t SET id = 2 WHERE id = 200",
    ],
    ids=["insert", "update_out", "update_in"],
)
def test_suspended_filter_leaves_no_wrong_row(stream, statements, is_stopped):
    stream.run_on_source(
        "CREATE TABLE t (id int PRIMARY KEY, note text); ALTER TABLE t ALTER note SET STORAGE"
        " EXTERNAL; INSERT INTO t VALUES (1, 'a'), (200, repeat('b', 9000))"
    )
    stream.replace_publication("FOR TABLE t WHERE (id < 100)")
    process = stream.start_following()
    transactions = suspend_filters(stream, statements)
    if is_stopped:
        process.send_signal(signal.SIGKILL)
        stream.run_on_source(*transactions)
        process = stream.start_ingest()
    else:
        stream.run_on_source(";".join(transactions))
    stream.wait_until_current(process)
    expected = stream.run_on_source("SELECT * FROM t WHERE id < 100 ORDER BY id")
    assert stream.run_on_target("TABLE t ORDER BY id") == expected


@pytest.mark.parametrize(
    ("column_type", "condition", "values"),
    [
        ('text COLLATE "und-x-icu"', "value < 'B'", "'a', 'a''\\', 'c'"),
        ("char(3)", "value = 'a'", "'a', 'b'"),
        ("float8", "value = 0.1::float8 + 0.2::float8", "0.1::float8 + 0.2::float8, 0.3"),
        ("bytea", "value IS NULL OR value = '\\x00'", "NULL, '\\x00'::bytea, '\\x01'"),
        ("int[]", "1 = ANY (value)", "'{0,1}'::int[], '{2}'"),
        ("timestamptz", "value >= '2024-01-01Z'", "'2024-01-01Z'::timestamptz, '2023-01-01Z'"),
        ("int", "true", "1"),
    ],
)
def test_rows_within_a_filter_cause_no_reload(stream, column_type, condition, values):
    stream.run_on_source(
        f"CREATE TABLE t (id serial PRIMARY KEY, value {column_type});"
        "ALTER TABLE t REPLICA IDENTITY FULL"
    )
    stream.replace_publication(f"FOR TABLE t WHERE ({condition})")
    process = stream.start_following()
    for value in values.split(", "):
        stream.run_on_source(f"INSERT INTO t (value) VALUES ({value})")
    stream.run_on_source("UPDATE t SET id = -id")
    stream.wait_until_current(process)
    expected = stream.run_on_source(f"SELECT id FROM t WHERE {condition} ORDER BY id")
    assert expected and stream.run_on_target("SELECT id FROM t ORDER BY id") == expected
    assert "reload" not in process.read_output()


def start_with_prices(stream):
    stream.run_on_source(
        "CREATE TYPE unit AS ENUM ('euro'); CREATE TABLE other (id int);"
        "CREATE TABLE prices (id int PRIMARY KEY, amount int, unit unit);"
        "INSERT INTO prices VALUES (1, 5, 'euro')"
    )
    stream.replace_publication("FOR TABLE prices, other")
    return stream.start_following()


@pytest.mark.parametrize("standby_name", ["*", "absent"])
@pytest.mark.parametrize(
    "change",
    [
        "ALTER PUBLICATION {} SET TABLE prices WHERE (id < 0), other",
        "ALTER TYPE unit RENAME VALUE 'euro' TO 'cent'",
    ],
    ids=["filter", "enum"],
)
def test_local_commit_waits_for_an_invisible_change(source, stream, standby_name, change):
    process = start_with_prices(stream)
    stream.run_on_source(
        "INSERT INTO prices VALUES (2, 6, 'euro')",
        f"ALTER SYSTEM SET synchronous_standby_names = '{standby_name}'",
    )
    stream.wait_until_current(process)
    source.stop_server(signal.SIGINT if standby_name == "*" else signal.SIGQUIT)
    source.start_server()
    local = "SET synchronous_commit = local"
    stream.run_on_source(local, "INSERT INTO other VALUES (0)")
    process.wait_until(lambda: stream.run_on_target("TABLE other"))
    query = "SELECT amount FROM other LEFT JOIN prices ON true WHERE other.id = 1"
    with ThreadPoolExecutor() as executor:
        process.send_signal(signal.SIGSTOP)
        try:
            executor.submit(stream.run_on_source, change.format(stream.name))
            wait_until(lambda: stream.run_on_source(WAITER_QUERY))
            stream.run_on_source(
                local, "UPDATE prices SET amount = 500 WHERE id = 1; INSERT INTO other VALUES (1)"
            )
        finally:
            process.send_signal(signal.SIGCONT)
        try:
            if standby_name == "absent":
                assert not poll_until(lambda: stream.run_on_target(query), timeout=2)
        finally:
            if standby_name == "absent":
                stream.run_on_source(
                    "ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()"
                )
        if "PUBLICATION" in change:
            assert wait_until(lambda: stream.run_on_target(query)) == [(None,)]
        else:
            wait_until(lambda: process.process.poll() or stream.run_on_target(query))
            assert stream.run_on_target(query) == []
            assert "was renamed" in process.wait_for_failure()


def test_open_change_delays_no_commit(stream):
    process = start_with_prices(stream)
    with stream.connect_to_source() as session:
        session.execute(f"BEGIN; ALTER PUBLICATION {stream.name} DROP TABLE prices")
        stream.run_on_source("INSERT INTO other VALUES (1)")
        process.wait_until(lambda: stream.run_on_target("TABLE other"))
        session.execute("ROLLBACK")
