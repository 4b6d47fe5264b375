"""Idle transactions and cursors cost only what they have read."""

import re
from pathlib import Path

import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.test_server_interfaces import fetch_page
from sql.write_comparison import fetch_value


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(masters=1, tservers=1)


def count_leases(cluster):
    address = cluster.get_node("tserver-0")["http_address"]
    _, metrics = fetch_page(address, "/metrics", cluster.get_status()["http_password"])
    return int(re.search(r"^nyala_snapshot_leases\S* (\d+)", metrics, re.MULTILINE)[1])


def expire_unleased_snapshots(writer, table):
    """Writes until a snapshot that is taken now is refused."""
    writer.execute(f"TABLE {table}")
    timestamp = fetch_value(writer, "SHOW nyala.last_snapshot_timestamp")

    def is_refused():
        writer.execute(f"UPDATE {table} SET version = version + 1")
        try:
            with writer.transaction():
                writer.execute(f"SET LOCAL nyala.snapshot_timestamp = {timestamp}")
                writer.execute(f"TABLE {table}")
        except psycopg.Error as error:
            return error.sqlstate == "72000"
        return False

    wait_until(is_refused)


def test_transaction_leases_only_the_tables_that_it_has_used(small_cluster):
    with small_cluster.open_connection() as reader, small_cluster.open_connection() as writer:
        for table in ("scanned", "locked", "unused"):
            writer.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, version int)"
                " WITH (tablets = 2, history_window = '8s')"
            )
            writer.execute(f"INSERT INTO {table} SELECT generate_series(1, 20), 0")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("TABLE scanned; TABLE scanned; LOCK TABLE locked IN ACCESS SHARE MODE")
        writer.execute("UPDATE scanned SET version = 1; UPDATE locked SET version = 1")
        expire_unleased_snapshots(writer, "unused")
        wait_until(lambda: count_leases(small_cluster) == 4)
        for table in ("scanned", "locked"):
            expire_unleased_snapshots(writer, table)
            assert fetch_value(reader, f"SELECT max(version) FROM {table}") == 0
        with pytest.raises(psycopg.Error, match="LOCK TABLE") as error:
            reader.execute("TABLE unused")
        assert error.value.sqlstate == "72000"
        reader.execute("ROLLBACK")
        wait_until(lambda: count_leases(small_cluster) == 0)


def get_private_bytes(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) * 1024


def test_idle_cursors_hold_one_lease_and_little_memory(small_cluster, tmp_path):
    cursor_count, row_count = 1100, 100_000
    with small_cluster.open_connection() as reader:
        reader.execute("CREATE TABLE notes (id int PRIMARY KEY, body text) WITH (tablets = 2)")
        reader.execute(
            f"INSERT INTO notes SELECT i, repeat(md5(i::text), 6)"
            f" FROM generate_series(1, {row_count}) i"
        )
        reader.execute("BEGIN")
        initial_bytes = get_private_bytes(reader.info.backend_pid)
        for index in range(cursor_count):
            reader.execute(f"DECLARE c{index} CURSOR FOR TABLE notes; FETCH 1 c{index}")
        added_bytes = get_private_bytes(reader.info.backend_pid) - initial_bytes
        assert added_bytes < cursor_count * 2**20
        wait_until(lambda: count_leases(small_cluster) == 2 * cursor_count)
        small_cluster.run_command("backup", tmp_path / "backup")
        assert reader.execute(f"MOVE ALL c{cursor_count - 1}").rowcount == row_count - 1


@pytest.mark.parametrize("last_amount", [1, 10**37])
def test_cursor_does_not_buffer_the_rows_of_a_filter_that_may_overflow(session, last_amount):
    row_count = 100_000
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, amount numeric(38), body text)")
    session.execute(
        f"INSERT INTO notes SELECT i, CASE WHEN i = {row_count} THEN {last_amount} ELSE 1 END,"
        f" repeat(md5(i::text), 6) FROM generate_series(1, {row_count}) i"
    )
    query = "SELECT * FROM notes WHERE amount * amount > 0"
    with session.transaction():
        initial_bytes = get_private_bytes(session.info.backend_pid)
        for index in range(50):
            session.execute(f"DECLARE c{index} CURSOR FOR {query}; FETCH 1 c{index}")
        assert get_private_bytes(session.info.backend_pid) - initial_bytes < 50 * 4 * 2**20
        assert session.execute("MOVE ALL c0").rowcount == row_count - 1


def test_cursor_past_the_lease_limit_names_it(small_cluster, tmp_path):
    cursor_count = 4100
    with small_cluster.open_connection() as reader, small_cluster.open_connection() as writer:
        writer.execute(
            "CREATE TABLE notes (id int PRIMARY KEY, version int)"
            " WITH (tablets = 1, history_window = '8s')"
        )
        writer.execute("INSERT INTO notes VALUES (1, 0)")
        reader.execute("BEGIN")
        for index in range(cursor_count):
            reader.execute(f"DECLARE c{index} CURSOR FOR TABLE notes")
        wait_until(lambda: count_leases(small_cluster) == 4096)
        writer.execute("UPDATE notes SET version = 1")
        reader.execute("DECLARE refused CURSOR FOR TABLE notes")
        expire_unleased_snapshots(writer, "notes")
        small_cluster.run_command("backup", tmp_path / "backup")
        assert reader.execute("FETCH ALL c0").fetchall() == [(1, 0)]
        with pytest.raises(psycopg.Error, match="lease limit: max_lease_count=4096"):
            reader.execute("FETCH ALL refused")
