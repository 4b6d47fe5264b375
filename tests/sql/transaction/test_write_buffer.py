"""The buffer of a transaction holds any number of statements, and follows dropped ranges."""

import re
from pathlib import Path

import pytest
from sql.statements import try_statement
from sql.write_comparison import fetch_rows


def test_statements_of_a_transaction_spill_to_files(session):
    def add_statements(first_key, last_key):
        """Returns the backend's memory that the kernel cannot evict, in bytes."""
        session.execute(
            f"""
            DO $$ BEGIN FOR key IN {first_key}..{last_key} LOOP
                INSERT INTO t VALUES (key / 2, 1)
                ON CONFLICT (id) DO UPDATE SET value = t.value + 1;
            END LOOP; END $$
            """
        )
        status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
        return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * 1024

    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
    with session.transaction():
        initial_bytes = add_statements(0, 299_999)
        assert add_statements(300_000, 499_999) - initial_bytes < 200_000 * 50
    assert fetch_rows(session, "SELECT value, count(*) FROM t GROUP BY value") == [(2, 250_000)]


def test_join_after_a_write_finds_all_stored_rows(comparison):
    comparison.create_table("shipments", "id int PRIMARY KEY, depot int, weight int, note text")
    comparison.create_table("tariffs", "depot int, min_weight int, PRIMARY KEY (depot, min_weight)")
    for statement in [
        "INSERT INTO shipments SELECT i, i % 5, i % 300 FROM generate_series(1, 30000) i",
        "INSERT INTO tariffs SELECT * FROM generate_series(0, 4) d, generate_series(0, 200, 100) w",
        "ANALYZE shipments, tariffs",
        "BEGIN; UPDATE shipments SET note = 'checked' WHERE id = 1",
        "SELECT count(*), sum(min_weight) FROM shipments JOIN tariffs USING (depot)"
        " WHERE weight BETWEEN min_weight AND min_weight + 99",
    ]:
        comparison.compare_statement(statement)


@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_write_ignores_the_keys_of_a_dropped_range(create_cluster, atomic_commit):
    cluster = create_cluster(masters=1, gateways=2)
    with cluster.open_connection() as owner, cluster.open_connection("gateway-1") as feed:
        owner.execute(
            """
            CREATE TABLE t (day int PRIMARY KEY, note text)
                PARTITION BY RANGE (day) WITH (tablets = 1);
            SELECT nyala.add_range_partition('t', day, day + 1) FROM generate_series(1, 5) day;
            INSERT INTO t SELECT generate_series(1, 5)
            """
        )
        feed.execute(f"SET nyala.atomic_commit = {atomic_commit}")
        for day, statement, expected in [
            (1, "UPDATE t SET note = 'late' WHERE day IN (1, 5)", "UPDATE 1"),
            (2, "DELETE FROM t WHERE day = 2", "DELETE 0"),
            (3, "DELETE FROM t WHERE day IN (3, 4) RETURNING day", [(4,)]),
        ]:
            owner.execute(f"SELECT nyala.drop_range_partition('t', {day}, {day + 1})")
            assert try_statement(feed, statement) == expected
        owner.execute("SELECT nyala.add_range_partition('t', 9, 10)")
        owner.execute("INSERT INTO t VALUES (9)")
        assert try_statement(feed, "DELETE FROM t WHERE day IN (1, 9)") == "DELETE 1"
        cluster.stop_nodes("master-0")
        assert try_statement(owner, "DELETE FROM t WHERE day IN (1, 5)") == "DELETE 1"
