"""A table that is restored without the DDL log keeps what only that log defines for it."""

import pytest
from process.interchange.table_helpers import assert_rejected, create_table, read_rows
from sql.statements import try_statement


@pytest.fixture
def private_cluster(create_cluster):
    return create_cluster(masters=1, tservers=1, memory_limit="256MiB")


def test_version_column_without_a_key_is_restored(cluster, connection, tmp_path):
    options = "WITH (version_column = version, tombstone_retention = '1 hour')"
    table = create_table(connection, "id int NOT NULL, version int NOT NULL", options)
    cluster.run_command("backup", tmp_path / "backup", table)
    connection.execute(f"DROP TABLE {table}")
    cluster.run_command("restore", tmp_path / "backup")
    connection.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
    connection.execute(f"INSERT INTO {table} VALUES (1, 8), (1, 7)")
    assert read_rows(connection, table) == ["(1,8)"]
    query = f"SELECT reloptions FROM pg_class WHERE relname = '{table}'"
    assert "tombstone_retention=3600000 ms" in connection.execute(query).fetchone()[0]


def test_partitions_are_restored_with_their_table(private_cluster, tmp_path):
    session = private_cluster.open_connection()
    session.execute("""
        CREATE SCHEMA "Old.days"; CREATE ROLE reader;
        CREATE TABLE events (id int, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE first PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2024-02-01');
        CREATE TABLE february PARTITION OF events FOR VALUES FROM ('2024-02-01') TO ('2024-03-01');
        CREATE TABLE march PARTITION OF events FOR VALUES FROM ('2024-03-01') TO ('2024-04-01');
        ALTER TABLE first RENAME TO "It's"; ALTER TABLE "It's" SET SCHEMA "Old.days"
    """)
    session.execute(
        "INSERT INTO events VALUES (1, '2024-01-01'), (2, '2024-02-01'), (3, '2024-03-01')"
    )
    private_cluster.run_command("backup", tmp_path / "backup")
    session.execute("""
        DROP TABLE events; DROP SCHEMA "Old.days"; CREATE TABLE march (id int);
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader""")
    result = private_cluster.run_command("restore", tmp_path / "backup", "events")
    assert 'the name of partition "march" is taken' in result.stderr
    assert read_rows(session, "february") == ["(2,2024-02-01)"]
    private_cluster.restart_nodes("gateway-0")
    session = private_cluster.open_connection()
    assert read_rows(session, '"Old.days"."It\'s"') == ["(1,2024-01-01)"]
    assert read_rows(session, "march") == []
    query = "SELECT has_table_privilege('reader', 'february', 'SELECT')"
    assert session.execute(query).fetchone() == (False,)
    session.execute("DROP TABLE february")
    assert read_rows(session, "events") == ["(1,2024-01-01)", "(3,2024-03-01)"]


@pytest.mark.parametrize(
    "change",
    [
        "DROP TABLE lost",
        "ALTER TABLE lost RENAME id TO code",
        "ALTER TABLE lost DROP CONSTRAINT lost_pkey",
        "ALTER TABLE lost ALTER id TYPE text",
    ],
)
def test_foreign_keys_are_restored_if_their_keys_exist(private_cluster, tmp_path, change):
    session = private_cluster.open_connection()
    session.execute("""
        CREATE TABLE kept (id int PRIMARY KEY); CREATE TABLE lost (id int PRIMARY KEY);
        CREATE TABLE restored (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY, a int REFERENCES kept NOT ENFORCED,
            b int REFERENCES lost NOT ENFORCED, c int REFERENCES restored NOT ENFORCED,
            d int REFERENCES orders ON DELETE CASCADE NOT ENFORCED)""")
    query = """SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint
        WHERE contype = 'f' ORDER BY 1"""
    keys = session.execute(query).fetchall()
    private_cluster.run_command("backup", tmp_path / "backup", "orders", "restored")
    session.execute("DROP TABLE orders, restored")
    session.execute(change)
    result = private_cluster.run_command("restore", tmp_path / "backup")
    assert 'foreign key "orders_b_fkey" of table "orders" is not restored' in result.stderr
    assert read_rows(session, "orders") == []
    assert session.execute(query).fetchall() == [keys[0], *keys[2:]]


def test_unpopulated_view_does_not_become_an_empty_table(private_cluster, tmp_path):
    session = private_cluster.open_connection()
    session.execute("CREATE MATERIALIZED VIEW filled AS SELECT 1 AS id WITH NO DATA")
    session.execute("CREATE MATERIALIZED VIEW emptied AS SELECT 1 AS id")
    session.execute("REFRESH MATERIALIZED VIEW filled")
    session.execute("REFRESH MATERIALIZED VIEW emptied WITH NO DATA")
    private_cluster.run_command("backup", tmp_path / "backup")
    session.execute("DROP MATERIALIZED VIEW filled, emptied")
    assert_rejected(private_cluster, ["restore", tmp_path / "backup", "emptied"], "not populated")
    result = private_cluster.run_command("restore", tmp_path / "backup", "--tables-only")
    assert '"emptied" was not populated' in result.stderr
    assert try_statement(session, "TABLE filled") == [(1,)]
    assert try_statement(session, "TABLE emptied") == "42P01"


def test_backup_of_a_restored_table_has_its_partitions(private_cluster, tmp_path):
    session = private_cluster.open_connection()
    session.execute("""
        CREATE TABLE events (id int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF events FOR VALUES FROM (0) TO (9)""")
    session.execute("INSERT INTO events VALUES (1)")
    for name in "first", "second":
        private_cluster.run_command("backup", tmp_path / name, "events")
        session.execute("DROP TABLE events")
        private_cluster.run_command("restore", tmp_path / name)
        assert try_statement(session, "TABLE part") == [(1,)]
