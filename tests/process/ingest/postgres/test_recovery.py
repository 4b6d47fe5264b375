"""`nyala ingest postgres` resumes from each stored state, and never across a gap."""

import signal

import pytest
from cluster_control import wait_until

pytestmark = pytest.mark.slow

# A change that applies twice leaves a second row in `history`.
DEFINITIONS = """
    CREATE TABLE t (id int PRIMARY KEY, price numeric(5, 2)); CREATE TABLE history (id int);
    INSERT INTO t VALUES (0, 0); INSERT INTO history VALUES (0)"""
INSERT_ROWS = "INSERT INTO t VALUES ({0}); INSERT INTO history VALUES ({0})"


def test_interrupted_copy_shows_no_table_and_keeps_no_slot(replication):
    replication.run_on_source(
        DEFINITIONS,
        "INSERT INTO t SELECT generate_series(1, 70000), 1; INSERT INTO t VALUES (-1, 'NaN')",
    )
    assert "id=-1" in replication.start_ingest().wait_for_failure()
    assert {"t", "history"}.isdisjoint(replication.list_target_tables())
    wait_until(lambda: not replication.list_slots())
    replication.run_on_source("DELETE FROM t WHERE id NOT BETWEEN 10 AND 20")
    replication.assert_replicated(replication.start_ingest(), "t", "history")
    assert replication.list_target_tables() == ["history", "t"]


def test_interrupted_copy_of_column_is_repeated(replication):
    replication.run_on_source(DEFINITIONS, "INSERT INTO t SELECT generate_series(1, 70000)")
    process = replication.start_following()
    replication.run_on_source(
        "ALTER TABLE t ADD added numeric(5, 2); UPDATE t SET added = 1;"
        "INSERT INTO t VALUES (-1, 0, 'NaN')"
    )
    assert "id=-1" in process.wait_for_failure()
    replication.run_on_source("UPDATE t SET added = NULL WHERE id < 100")
    replication.assert_replicated(replication.start_ingest(), "t")


def test_committed_copy_is_only_renamed(replication):
    replication.run_on_source(DEFINITIONS)
    replication.run_on_target(f"CREATE SCHEMA {replication.name}", "CREATE VIEW t AS SELECT 1")
    assert "already exists" in replication.start_ingest().wait_for_failure()
    assert "history" not in replication.list_target_tables()
    replication.run_on_target("DROP VIEW t")
    replication.run_on_source(INSERT_ROWS.format(1))
    process = replication.start_ingest()
    replication.assert_replicated(process, "t", "history")
    assert "copying" not in process.read_output()


def test_existing_table_is_not_overwritten(replication):
    replication.run_on_source(DEFINITIONS)
    replication.run_on_target(f"CREATE SCHEMA {replication.name}", "CREATE TABLE t AS SELECT 5")
    assert "exists in Nyala" in replication.start_ingest().wait_for_failure()
    assert replication.run_on_target("TABLE t") == [(5,)]


@pytest.mark.parametrize("signal_number", [signal.SIGQUIT, signal.SIGINT])
def test_restart_of_source(replication, source_server, signal_number):
    replication.run_on_source(DEFINITIONS)
    process = replication.start_following()
    replication.run_on_source(INSERT_ROWS.format(1))
    replication.wait_until_current(process)
    source_server.stop_server(signal_number)
    source_server.start_server()
    replication.run_on_source(INSERT_ROWS.format(2))
    replication.assert_replicated(process, "t", "history")


def test_second_process_replaces_paused_and_killed_one(replication):
    replication.run_on_source(
        DEFINITIONS, f"ALTER DATABASE {replication.name} SET wal_sender_timeout = '5s'"
    )
    first_process = replication.start_following()
    second_process = replication.start_ingest()
    second_process.wait_for_output("another process")
    first_process.send_signal(signal.SIGSTOP)
    replication.run_on_source(INSERT_ROWS.format(1))
    replication.wait_until_current(second_process)
    first_process.send_signal(signal.SIGCONT)
    first_process.wait_for_output("another process")
    second_process.kill_process()
    replication.run_on_source(INSERT_ROWS.format(2))
    replication.assert_replicated(first_process, "t", "history")


@pytest.mark.parametrize(
    ("call", "message"),
    [
        ("pg_drop_replication_slot('{}')", "was dropped or invalidated"),
        ("pg_replication_slot_advance('{}', pg_current_wal_lsn())", "but the tables are at"),
    ],
)
def test_gap_in_slot_stops_stream(replication, call, message):
    replication.run_on_source(DEFINITIONS)
    replication.start_following().stop_process()
    replication.wait_for_idle_slots()
    (slot_name,) = replication.list_slots()
    replication.run_on_source(
        INSERT_ROWS.format(1), f"SELECT {call.format(slot_name)}", INSERT_ROWS.format(2)
    )
    for _ in range(2):
        assert message in replication.start_ingest().wait_for_failure()
    assert replication.run_on_target("TABLE history") == [(0,)]
    replication.run_on_target("DROP TABLE t, history")
    replication.assert_replicated(replication.start_following(), "t", "history")
    assert slot_name not in replication.list_slots()


def test_slot_advances_without_published_changes(replication):
    replication.run_on_source(DEFINITIONS)
    process = replication.start_following()
    ((position,),) = replication.run_on_source(
        "CREATE TABLE public.unpublished AS SELECT 1", "SELECT pg_current_wal_flush_lsn()"
    )
    query = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{position}'"
    process.wait_until(lambda: replication.run_on_source(query))
    process.stop_process()
    assert process.get_last_report()["events"] == 2


def test_row_security_fails_copy_of_unprivileged_role(replication):
    role = replication.name
    replication.run_on_source(
        DEFINITIONS,
        f"CREATE ROLE {role} LOGIN REPLICATION; GRANT USAGE ON SCHEMA {role} TO {role};"
        f"GRANT SELECT ON t, history TO {role}; ALTER TABLE t ENABLE ROW LEVEL SECURITY",
    )
    assert "row-level security" in replication.start_ingest(user=role).wait_for_failure()
    replication.run_on_source(f"ALTER ROLE {role} BYPASSRLS")
    replication.assert_replicated(replication.start_ingest(user=role), "t", "history")


def test_remove_drops_slot_and_keeps_tables(replication):
    replication.run_on_source(DEFINITIONS)
    replication.start_following().stop_process()
    replication.wait_for_idle_slots()
    arguments = ["--source", replication.source_dsn, "--publication", replication.name]
    replication.cluster.run_command("ingest", "postgres", *arguments, "--remove")
    assert replication.list_slots() == []
    replication.assert_same_rows("t", "history")


def test_only_temporary_rejection_of_login_is_retried(replication):
    role = replication.name
    replication.run_on_source(
        DEFINITIONS,
        f"CREATE ROLE {role} LOGIN REPLICATION CONNECTION LIMIT 0 IN ROLE pg_read_all_data",
    )
    assert "does not exist" in replication.start_ingest(user="absent").wait_for_failure()
    assert (
        "unknown_option" in replication.start_ingest(user="x unknown_option=1").wait_for_failure()
    )
    process = replication.start_ingest(user=role)
    process.wait_for_output("53300")
    replication.run_on_source(f"ALTER ROLE {role} CONNECTION LIMIT -1")
    replication.assert_replicated(process, "t", "history")


def test_confirmed_position_does_not_pass_decoded_one(replication):
    """Otherwise a checkpoint can remove the log that the source is decoding again."""
    replication.run_on_source(DEFINITIONS)
    replication.start_following().stop_process()
    ((stop_position,),) = replication.run_on_source("SELECT pg_current_wal_flush_lsn()")
    replication.run_on_source(
        "CREATE TABLE public.unpublished AS SELECT generate_series(1, 1500000);"
        "CREATE TABLE added (id int)"
    )
    process = replication.start_ingest()
    process.wait_for_output("following 3 tables")
    ((end_position,),) = replication.run_on_source("SELECT pg_logical_emit_message(true, '', '')")

    def check_positions():
        rows = replication.run_on_source(f"""
            SELECT flush_lsn > greatest(sent_lsn, '{stop_position}'), flush_lsn >= '{end_position}'
            FROM pg_stat_replication""")
        assert not any(is_ahead for is_ahead, _ in rows)
        return any(is_current for _, is_current in rows)

    process.wait_until(check_positions)
