"""A copy or reload completes, although the source's commits wait for it or keep invalidating it."""

import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication
from sql.tcp_proxy import TcpProxy

pytestmark = pytest.mark.slow

DEFINITIONS = """
    CREATE TABLE events (id int); CREATE TABLE totals (event_count bigint);
    INSERT INTO totals VALUES (0)"""
# Each state of the source has one row in `totals`, with the row count of `events`.
IMBALANCE_QUERY = "SELECT event_count - (SELECT count(*) FROM events) FROM totals"
# A tablet discards staged changes that are not renewed for this long.
STAGING_TIMEOUT_SECONDS = 300


@pytest.fixture
def private_server(cluster):
    with run_postgres_server(cluster, wal_level="logical") as server:
        yield server


@contextmanager
def repeat_in_background(replication, *transactions):
    stop_event = threading.Event()

    def repeat_transaction(transaction):
        with replication.connect_to_source() as connection:
            for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                connection.execute(transaction.format(index=index))

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(repeat_transaction, text) for text in transactions]
        try:
            yield
        except BaseException:
            # A commit may be waiting for the stream.
            replication.run_on_source("""
                SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE datname = current_database() AND pid <> pg_backend_pid()""")
            raise
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def wait_for_rows(replication, process, query):
    def has_rows():
        assert replication.run_on_target(IMBALANCE_QUERY) == [(0,)]
        return replication.run_on_target(query)

    process.wait_until(has_rows)


def wait_for_column(replication, process, table_name, column_name):
    query = f"""SELECT 1 FROM pg_attribute
        WHERE attrelid = to_regclass('{table_name}') AND attname = '{column_name}'"""
    wait_for_rows(replication, process, query)


def test_stream_advances_during_repeated_truncations(cluster, private_server):
    refresh = """
        INSERT INTO events VALUES ({index}); TRUNCATE totals;
        INSERT INTO totals SELECT count(*) FROM events; SELECT pg_sleep(0.3)"""
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source(DEFINITIONS, "CREATE TABLE other (id int)")
        process = replication.start_following()
        insertion = "INSERT INTO other VALUES ({index}); SELECT pg_sleep(0.002)"
        with repeat_in_background(replication, refresh, insertion, insertion):
            wait_for_rows(replication, process, "SELECT 1 FROM events WHERE id = 10")
            replication.run_on_source("CREATE TABLE added AS SELECT 1 AS id")
            wait_for_column(replication, process, "added", "id")
        replication.assert_replicated(process, "events", "totals", "other", "added")


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE prices ALTER price TYPE int USING price * 100",
        "ALTER TABLE events ADD note float DEFAULT random()",
        "ALTER TABLE totals ADD note float DEFAULT random()",
        "ALTER TABLE prices ADD note float DEFAULT random()",
        "ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')",
    ],
    ids=["rewrite", "keyless_column", "updated_table", "column", "publication"],
)
def test_copy_completes_as_the_only_synchronous_standby(cluster, private_server, statement):
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source(
            DEFINITIONS,
            "ALTER TABLE totals ADD id int PRIMARY KEY DEFAULT 1",
            "CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5)",
        )
        process = replication.start_following()
        replication.run_on_source("ALTER SYSTEM SET synchronous_standby_names = '*'")
        private_server.stop_server(signal.SIGINT)
        private_server.start_server()
        insertion = """
            UPDATE totals SET event_count = event_count + 1; INSERT INTO events VALUES ({index})"""
        with repeat_in_background(replication, insertion, insertion):
            wait_for_rows(replication, process, "SELECT 1 FROM events WHERE id = 5")
            following_count = process.read_output().count("following")
            replication.run_on_source(statement.format(name=replication.name))
            process.wait_for_output("following", following_count + 1)
            ((last_id,),) = replication.run_on_source("SELECT max(id) FROM events")
            wait_for_rows(replication, process, f"SELECT 1 FROM events WHERE id > {last_id + 5}")
        replication.assert_replicated(process, "events", "totals", "prices")


def test_tables_are_reloaded_if_the_source_cannot_decode_its_log(replication):
    """Before PostgreSQL 18, a change while the publication is missing has the same effect."""
    replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int)")
    replication.replace_publication("FOR TABLE other, t WHERE (10 / id > 0)")
    replication.start_following().stop_process()
    former_slots = replication.list_slots()
    replication.run_on_source(
        "INSERT INTO other VALUES (1)",
        "INSERT INTO t VALUES (0), (1)",
        f"ALTER PUBLICATION {replication.name} SET TABLE other, t",
    )
    process = replication.start_following()
    replication.run_on_source("INSERT INTO other VALUES (2)")
    replication.assert_replicated(process, "t", "other")
    process.wait_until(lambda: len(replication.list_slots()) == 1)
    assert replication.list_slots() != former_slots


@pytest.mark.parametrize(
    "change",
    ["TRUNCATE t", "DELETE FROM t", "ALTER TABLE t ALTER id TYPE int USING id + 1"],
    ids=["truncation", "deletion", "reload"],
)
def test_table_that_is_renamed_in_nyala_leaves_the_stream(replication, change):
    replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    replication.replace_publication("FOR TABLE t")
    process = replication.start_following()
    replication.run_on_target("ALTER TABLE t RENAME TO archive")
    replication.run_on_source(change)
    process.wait_until(lambda: replication.list_target_tables() == ["archive", "t"])
    process.wait_for_output("following", 2)
    replication.assert_same_rows("t")
    assert replication.run_on_target("TABLE archive") == [(1,)]


def test_stream_continues_without_the_masters(create_cluster, private_server):
    cluster = create_cluster(masters=1, tservers=1)
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY)")
        process = replication.start_following()
        replication.run_on_source("INSERT INTO t VALUES (1)")
        process.wait_until(lambda: replication.run_on_target("TABLE t") == [(1,)])
        cluster.kill_nodes("master-0")
        replication.run_on_source("INSERT INTO t VALUES (2)")
        process.wait_until(lambda: replication.run_on_target("SELECT count(*) FROM t") == [(2,)])
        cluster.start_nodes("master-0")


def test_table_that_is_renamed_after_an_outage_leaves_the_stream(create_cluster, private_server):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY)")
        replication.replace_publication("FOR TABLE t")
        process = replication.start_following()
        assert replication.run_on_target("TABLE t") == []
        cluster.pause_nodes("master-0")
        replication.run_on_source("INSERT INTO t VALUES (1)")
        process.wait_for_output("events=1 ")
        cluster.resume_nodes("master-0")
        replication.run_on_target("ALTER TABLE t RENAME TO archive")
        replication.run_on_source("TRUNCATE t; INSERT INTO t VALUES (2)")
        process.wait_until(lambda: replication.list_target_tables() == ["archive", "t"])
        assert replication.run_on_target("TABLE archive") == [(1,)]


def test_table_that_is_renamed_before_an_outage_keeps_its_rows(create_cluster, private_server):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        replication.replace_publication("FOR TABLE t")
        process = replication.start_ingest("--request-timeout=2")
        process.wait_for_output("following")
        process.send_signal(signal.SIGSTOP)
        replication.run_on_target("ALTER TABLE t RENAME TO archive")
        cluster.pause_nodes("master-0")
        replication.run_on_source("DELETE FROM t")
        retry_count = process.read_output().count("retrying")
        process.send_signal(signal.SIGCONT)
        process.wait_until(
            lambda: (
                process.read_output().count("retrying") > retry_count
                or "events=2 " in process.read_output()
            )
        )
        cluster.resume_nodes("master-0")
        process.wait_until(lambda: replication.list_target_tables() == ["archive", "t"])
        assert replication.run_on_target("TABLE archive") == [(1,)]


@pytest.mark.parametrize("has_gateway", [True, False])
def test_rename_that_no_tablet_has_received_keeps_the_rows(
    create_cluster, private_server, has_gateway
):
    cluster = create_cluster(
        "--master-flag=--replication-factor=1", masters=1, tservers=1, memory_limit="256MiB"
    )
    with open_replication(cluster, private_server) as replication:
        # With a primary key, the rename changes the table's rules, and fails without its tablets.
        replication.run_on_source("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        replication.replace_publication("FOR TABLE t")
        replication.start_following().stop_process()
        # The tables stay on tserver-0, and the other servers issue the timestamp of the rename.
        cluster.run_command("balance", "pause")
        cluster.start_cluster(tservers=3)
        process = replication.start_ingest("--request-timeout=2")
        process.wait_for_output("following")
        process.send_signal(signal.SIGSTOP)
        cluster.kill_nodes("tserver-0")
        replication.run_on_target(
            "SET nyala.commit_timeout = '15s'", "ALTER TABLE t RENAME TO archive"
        )
        cluster.kill_nodes("master-0")
        cluster.start_nodes("tserver-0", wait=False)
        paused_names = [] if has_gateway else ["gateway-0"]
        cluster.send_signal(signal.SIGSTOP, *paused_names)
        replication.run_on_source("INSERT INTO t VALUES (2)")
        retry_count = process.read_output().count("retrying")
        process.send_signal(signal.SIGCONT)
        process.wait_until(
            lambda: (
                process.read_output().count("retrying") > retry_count
                or "events=1 " in process.read_output()
            )
        )
        cluster.send_signal(signal.SIGCONT, *paused_names)
        cluster.start_nodes("master-0")
        process.wait_until(lambda: replication.list_target_tables() == ["archive", "t"])
        assert replication.run_on_target("TABLE archive") == [(1,)]


@pytest.mark.parametrize("statement", ["DROP TABLE t", "ALTER TABLE t RENAME TO archive"])
def test_table_that_is_lost_after_the_listing_is_copied_again(
    create_cluster, private_server, statement
):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    with (
        open_replication(cluster, private_server) as replication,
        closing(TcpProxy(cluster.get_node("master-0")["address"])) as proxy,
    ):
        replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        replication.start_following().stop_process()
        # Its definition makes the listing of the tables longer than all earlier responses together.
        columns = ", ".join(f"column_{index:055} int" for index in range(900))
        replication.run_on_target(f"CREATE TABLE public.wide ({columns})")
        received_bytes = 0
        has_run_statement = threading.Event()

        def run_statement_during_listing(data):
            nonlocal received_bytes
            received_bytes += len(data)
            if received_bytes > 40_000 and not has_run_statement.is_set():
                replication.run_on_target(statement)
                has_run_statement.set()

        proxy.on_response = run_statement_during_listing
        process = replication.start_ingest(masters=proxy.address)
        process.wait_until(has_run_statement.is_set)
        replication.run_on_source("INSERT INTO t VALUES (2)")
        process.wait_until(lambda: "t" in replication.list_target_tables())
        process.wait_until(lambda: replication.run_on_target("TABLE t ORDER BY id") == [(1,), (2,)])
        if "archive" in statement:
            assert replication.run_on_target("TABLE archive") == [(1,)]


def test_altered_table_takes_changes_without_the_masters(create_cluster, private_server):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY)")
        process = replication.start_following()
        replication.run_on_target("ALTER TABLE t ADD note text")
        replication.run_on_source("INSERT INTO t VALUES (1)")
        process.wait_until(lambda: replication.run_on_target("SELECT id FROM t") == [(1,)])
        cluster.kill_nodes("master-0")
        replication.run_on_source("UPDATE t SET id = 2")
        process.wait_until(lambda: replication.run_on_target("SELECT id FROM t") == [(2,)])
        cluster.start_nodes("master-0")


def test_table_that_is_dropped_during_a_reload_is_copied_again(replication):
    replication.run_on_source("""
        CREATE TABLE large (id int PRIMARY KEY); CREATE TABLE small (id int PRIMARY KEY);
        INSERT INTO large SELECT generate_series(1, 500000); INSERT INTO small VALUES (1)""")
    process = replication.start_following()
    replication.run_on_source(
        f"ALTER PUBLICATION {replication.name} SET (publish = 'insert, update, delete, truncate')"
    )
    process.wait_for_output("reloading", 2)
    replication.run_on_target("DROP TABLE small")
    replication.assert_replicated(process, "small")


@pytest.mark.timeout(600 + STAGING_TIMEOUT_SECONDS)
def test_reload_outlasts_the_staging_timeout(create_cluster, private_server):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="1GiB")
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("""
            CREATE TABLE t (id text PRIMARY KEY, amount int);
            INSERT INTO t SELECT repeat(md5(id::text), 20), 1 FROM generate_series(1, 80000) id""")
        process = replication.start_ingest("--copy-connections=1")
        process.wait_for_output("following")
        # The reload locks its table on the source, and then waits for the masters.
        cluster.pause_nodes("master-0")
        replication.run_on_source("ALTER TABLE t ALTER amount TYPE int USING amount * 100")
        query = """SELECT pid FROM pg_stat_activity
            WHERE state = 'idle in transaction' AND query LIKE '%pg_publication_tables%'"""
        process.wait_until(lambda: replication.run_on_source(query))
        ((backend_pid,),) = replication.run_on_source(query)
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            cluster.resume_nodes("master-0")
            process.wait_for_output("reloading")
            time.sleep(STAGING_TIMEOUT_SECONDS + 30)
        finally:
            os.kill(backend_pid, signal.SIGCONT)
        query = "SELECT count(*) FROM t WHERE amount = 100"
        process.wait_until(lambda: replication.run_on_target(query) == [(80000,)])
        assert process.read_output().count("reloading") == 1


def test_copy_restarts_if_its_snapshot_ends_before_the_import(cluster, private_server):
    termination = """
        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE backend_type = 'walsender'"""
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source(DEFINITIONS)
        with replication.connect_to_source() as writer:
            writer.execute("BEGIN; INSERT INTO events VALUES (1)")
            process = replication.start_ingest()
            blocker_query = f"""SELECT 1 FROM pg_stat_activity
                WHERE {writer.info.backend_pid} = ANY (pg_blocking_pids(pid))"""
            process.wait_until(lambda: replication.run_on_source(blocker_query))
            process.send_signal(signal.SIGSTOP)
            writer.execute("COMMIT")
        exported_query = "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction'"
        process.wait_until(lambda: replication.run_on_source(exported_query))
        replication.run_on_source(termination)
        process.send_signal(signal.SIGCONT)
        replication.assert_replicated(process, "events", "totals")


def test_slot_of_a_later_generation_than_a_restored_state_is_dropped(replication):
    replication.run_on_source(DEFINITIONS)
    replication.start_following().stop_process()
    (slot_name,) = replication.list_slots()
    later_name = slot_name.rsplit("_", 2)[0] + "_100_stream"
    replication.run_on_source(
        f"SELECT pg_create_logical_replication_slot('{later_name}', 'pgoutput')"
    )
    replication.start_following()
    assert replication.list_slots() == [slot_name]
