"""The tables show only states of the source, also if that is a standby or waits for the stream."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import wait_until
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication
from process.ingest.postgres.test_stalled_streams import (
    DEFINITIONS,
    repeat_in_background,
    wait_for_rows,
)

pytestmark = pytest.mark.slow

PRICES = """
    CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 5);
    CREATE TABLE units (id int PRIMARY KEY, unit text); INSERT INTO units VALUES (1, 'euro');
    CREATE TABLE other (id int)"""
REWRITE = "ALTER TABLE prices ALTER amount TYPE int USING amount * 100"
UNIT_CHANGE = "UPDATE units SET unit = 'cent'"


@pytest.fixture
def primary(cluster):
    with run_postgres_server(cluster, wal_level="logical", wal_keep_size="256MB") as server:
        yield server


@pytest.fixture
def primary_replication(cluster, primary):
    with open_replication(cluster, primary) as replication:
        yield replication


@pytest.fixture
def standby_replication(cluster, primary, primary_replication):
    with run_postgres_server(cluster, wal_level="logical") as standby:
        primary.stop_server(signal.SIGINT)
        standby.stop_server(signal.SIGINT)
        standby.become_standby(primary)
        primary.start_server()
        standby.start_server()
        with primary_replication.open_on_standby(standby) as replication:
            yield replication


def require_synchronous_standby(server, replication):
    replication.run_on_source("ALTER SYSTEM SET synchronous_standby_names = '*'")
    server.stop_server(signal.SIGINT)
    server.start_server()


def assert_price_changes_with_unit(replication, process):
    observed_rows = []

    def has_new_unit():
        observed_rows.extend(replication.run_on_target("SELECT amount, unit FROM prices, units"))
        return observed_rows[-1][1] == "cent"

    process.wait_until(has_new_unit)
    assert (5, "cent") not in observed_rows


def follow_standby(primary_replication, standby_replication, definitions):
    primary_replication.run_on_source(definitions)
    wait_until(lambda: standby_replication.run_on_source("SELECT to_regclass('other')")[0][0])
    process = standby_replication.start_ingest()
    # A slot on a standby starts at such a record.
    process.wait_until(
        lambda: (
            primary_replication.run_on_source("SELECT pg_log_standby_snapshot()")
            and "following" in process.read_output()
        )
    )
    return process


@pytest.mark.parametrize(
    "transactions",
    [
        [f"{UNIT_CHANGE}; {REWRITE}"],
        [REWRITE, UNIT_CHANGE],
        [
            "ALTER PUBLICATION {name} SET TABLE prices WHERE (id < 0), units, other; "
            "UPDATE prices SET amount = 500; "
            "ALTER PUBLICATION {name} SET TABLE prices, units, other; " + UNIT_CHANGE
        ],
    ],
    ids=["one_transaction", "two_transactions", "publication"],
)
def test_synchronous_standby_applies_nothing_before_a_reload(
    primary, primary_replication, transactions
):
    replication = primary_replication
    replication.run_on_source(PRICES)
    replication.replace_publication("FOR TABLE prices, units, other")
    process = replication.start_following()
    require_synchronous_standby(primary, replication)
    insertion = "INSERT INTO other VALUES ({index})"
    with ThreadPoolExecutor() as executor, repeat_in_background(replication, insertion, insertion):
        statements = [text.format(name=replication.name) for text in transactions]
        future = executor.submit(replication.run_on_source, *statements)
        assert_price_changes_with_unit(replication, process)
        future.result()
    replication.assert_replicated(process, "prices", "units", "other")


@pytest.mark.parametrize(
    "transactions",
    [
        ["{omit_updates}; {write_rows}; {publish_all}"],
        ["BEGIN; SAVEPOINT s; {omit_updates}; RELEASE s; {write_rows}; {publish_all}; COMMIT"],
        ["ALTER PUBLICATION {name} SET TABLE prices WHERE (id < 0), units, other", "{write_rows}"],
    ],
    ids=["option", "option_in_savepoint", "earlier_filter"],
)
def test_synchronous_standby_applies_nothing_that_a_waiting_publication_change_has_filtered(
    primary, primary_replication, transactions
):
    replication = primary_replication
    replication.run_on_source(PRICES)
    replication.replace_publication("FOR TABLE prices, units, other")
    process = replication.start_following()
    require_synchronous_standby(primary, replication)
    replication.run_on_source("INSERT INTO other VALUES (0)")
    set_option = f"ALTER PUBLICATION {replication.name} SET (publish = '{{}}')"
    parts = {
        "name": replication.name,
        "omit_updates": set_option.format("insert"),
        "publish_all": set_option.format("insert, update, delete, truncate"),
        "write_rows": "UPDATE units SET unit = 'cent'; UPDATE prices SET amount = 500;"
        " INSERT INTO other VALUES (1)",
    }
    waiter_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    with ThreadPoolExecutor() as executor:
        process.send_signal(signal.SIGSTOP)
        try:
            for count, text in enumerate(transactions, 1):
                executor.submit(replication.run_on_source, text.format(**parts))
                wait_until(lambda n=count: len(replication.run_on_source(waiter_query)) == n)
        finally:
            process.send_signal(signal.SIGCONT)
        query = "SELECT amount FROM other LEFT JOIN prices ON true WHERE other.id = 1"
        assert wait_until(lambda: replication.run_on_target(query)) != [(5,)]
    replication.assert_replicated(process, "units", "other")


def test_commit_with_a_temporary_table_waits_for_the_stream(primary, primary_replication):
    replication = primary_replication
    replication.run_on_source(PRICES)
    replication.start_following()
    require_synchronous_standby(primary, replication)
    with replication.connect_to_source() as source, replication.connect_to_target() as target:
        for row_count in range(1, 6):
            source.execute("CREATE TEMP TABLE t () ON COMMIT DROP; INSERT INTO other VALUES (1)")
            assert target.execute("SELECT count(*) FROM other").fetchone() == (row_count,)


def test_commit_after_a_rolled_back_publication_change_waits_for_the_stream(
    primary, primary_replication
):
    replication = primary_replication
    replication.run_on_source(PRICES)
    replication.start_following()
    require_synchronous_standby(primary, replication)
    with replication.connect_to_source() as source, replication.connect_to_target() as target:
        source.execute(f"BEGIN; ALTER PUBLICATION {replication.name} SET (publish = ''); ROLLBACK")
        for row_count in range(1, 6):
            source.execute("INSERT INTO other VALUES (1)")
            assert target.execute("SELECT count(*) FROM other").fetchone() == (row_count,)


def test_stream_continues_after_row_locks_on_its_publication(primary, primary_replication):
    replication = primary_replication
    replication.run_on_source(PRICES)
    process = replication.start_following()
    require_synchronous_standby(primary, replication)
    # These locks leave a multixact ID in xmax.
    replication.run_on_source(
        "BEGIN; TABLE pg_publication FOR SHARE; SAVEPOINT s; TABLE pg_publication FOR UPDATE;"
        " ROLLBACK"
    )
    replication.run_on_source("SET synchronous_commit = local", "INSERT INTO other VALUES (1)")
    process.wait_until(lambda: replication.run_on_target("TABLE other"))
    replication.assert_replicated(process, "other")


def test_only_synchronous_standby_completes_its_first_copy(primary, primary_replication):
    replication = primary_replication
    replication.run_on_source(DEFINITIONS, "ALTER TABLE totals ADD id int PRIMARY KEY DEFAULT 1")
    require_synchronous_standby(primary, replication)
    insertion = (
        "UPDATE totals SET event_count = event_count + 1; INSERT INTO events VALUES ({index})"
    )
    with repeat_in_background(replication, insertion, insertion):
        waiter_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        wait_until(lambda: replication.run_on_source(waiter_query))
        process = replication.start_following()
        wait_for_rows(replication, process, "SELECT 1 FROM events WHERE id = 20")
    replication.assert_replicated(process, "events", "totals")


def test_standby_source_advances_during_truncations(primary_replication, standby_replication):
    definitions = f"{DEFINITIONS}; CREATE TABLE other (id int)"
    process = follow_standby(primary_replication, standby_replication, definitions)
    refresh = """
        INSERT INTO events VALUES ({index}); TRUNCATE totals;
        INSERT INTO totals SELECT count(*) FROM events; SELECT pg_sleep(0.3)"""
    insertion = "INSERT INTO other VALUES ({index}); SELECT pg_sleep(0.002)"
    with repeat_in_background(primary_replication, refresh, insertion):
        wait_for_rows(standby_replication, process, "SELECT 1 FROM events WHERE id = 10")
    primary_replication.run_on_source("INSERT INTO other VALUES (-1)")
    wait_for_rows(standby_replication, process, "SELECT 1 FROM other WHERE id = -1")
    primary_replication.assert_same_rows("events", "totals", "other")


def test_standby_source_shows_the_ddl_of_an_older_transaction(
    primary_replication, standby_replication
):
    """pg_current_snapshot() of a standby omits the running transactions."""
    process = follow_standby(primary_replication, standby_replication, PRICES)
    with primary_replication.connect_to_source() as connection:
        connection.execute(f"BEGIN; {UNIT_CHANGE}; {REWRITE}")
        primary_replication.run_on_source("INSERT INTO other VALUES (1)")
        process.wait_until(lambda: standby_replication.run_on_target("TABLE other"))
        connection.execute("COMMIT")
    assert_price_changes_with_unit(standby_replication, process)
