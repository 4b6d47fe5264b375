"""`nyala backup` and `nyala restore`."""

import itertools
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster_control import BUILD_DIRECTORY, wait_until
from compatibility.stored_oversized_rows import restore_oversized_rows
from process.interchange.table_helpers import (
    assert_rejected,
    create_extreme_table,
    create_table,
    make_table_name,
    read_rows,
)

DEFINITIONS = [
    "CREATE TABLE accounts (old int PRIMARY KEY)",
    "DROP TABLE accounts",
    "CREATE SCHEMA sales",
    "CREATE TABLE draft (id int PRIMARY KEY, removed int, balance int CHECK (balance >= 0), "
    "opened date DEFAULT current_date, last int) WITH (tablets = 3)",
    "ALTER TABLE draft RENAME TO accounts",
    "ALTER TABLE accounts DROP removed, DROP last",
    "INSERT INTO accounts VALUES (1, 10, '2024-01-01'), (2, 0, '2024-01-02')",
    "CREATE TABLE sales.events (id int, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day) "
    "WITH (tablets = 2, history_window = '5min')",
    "SELECT nyala.add_range_partition('sales.events', NULL, '2024-01-01')",
    "SELECT nyala.add_range_partition('sales.events', '2024-02-01', '2024-03-01')",
    "INSERT INTO sales.events VALUES (1, '2020-01-01'), (2, '2024-02-02')",
    "ALTER TABLE sales.events ADD kind text NOT NULL DEFAULT 'sale'",
    "CREATE TABLE sales.tickets (id serial PRIMARY KEY)",
    "INSERT INTO sales.tickets VALUES (DEFAULT), (DEFAULT)",
    "CREATE VIEW funded AS SELECT id FROM accounts WHERE balance > 0",
    "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
    "GRANT SELECT ON funded TO analyst",
]


def list_tables(connection, pattern="%"):
    query = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename LIKE %s"
    return sorted(row[0] for row in connection.execute(query, [pattern]))


def read_state(cluster, extreme_table):
    sources = [
        "accounts",
        "funded",
        "imported",
        "sales.events",
        "nyala.list_range_partitions('sales.events')",
        extreme_table,
    ]
    with cluster.open_connection() as connection:
        wait_until(lambda: "accounts" in list_tables(connection))
        return list_tables(connection), [read_rows(connection, source) for source in sources]


def test_full_restore_brings_back_sql_definitions(create_cluster, tmp_path):
    source = create_cluster(tservers=3, masters=1)
    source.run_command("backup", tmp_path / "empty")
    assert "0 tables" in source.run_command("restore", tmp_path / "empty").stdout
    (tmp_path / "rows.csv").write_text("id,name\n1,a\n")
    source.run_command("import", "--create", "--key", "id", "imported", tmp_path / "rows.csv")
    with source.open_connection() as connection:
        for statement in DEFINITIONS:
            connection.execute(statement)
        extreme_table = create_extreme_table(connection)
    expected_state = read_state(source, extreme_table)

    # The second generation backs up a DDL log that contains a restore.
    for generation in range(2):
        backup = tmp_path / f"backup-{generation}"
        assert source.run_command("backup", backup).stderr == ""
        assert all(path.stat().st_mode & 0o077 == 0 for path in [backup, *backup.iterdir()])
        source.destroy_cluster()
        source = create_cluster(tservers=1, masters=1)
        assert source.run_command("restore", backup).stderr == ""
        assert read_state(source, extreme_table) == expected_state
    source.restart_nodes("gateway-0")
    assert read_state(source, extreme_table) == expected_state

    with source.open_connection() as connection:
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("INSERT INTO accounts VALUES (3, -1)")
        connection.execute("ALTER TABLE accounts ADD extra int DEFAULT 7")
        connection.execute("INSERT INTO accounts (id, balance) VALUES (3, 0)")
        query = "SELECT opened IS NOT NULL, extra FROM accounts WHERE id = 3"
        assert connection.execute(query).fetchall() == [(True, 7)]
        query = "INSERT INTO sales.tickets DEFAULT VALUES RETURNING id > 2"
        assert connection.execute(query).fetchall() == [(True,)]
    with source.open_connection(user="analyst", password="secret") as connection:
        assert read_rows(connection, "funded") == ["(1)"]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            read_rows(connection, "accounts")

    # Replaying the log here would drop `accounts` again.
    with source.open_connection() as connection:
        connection.execute("DROP TABLE sales.events")
        assert "were not restored" in source.run_command("restore", backup, "sales.events").stderr
        assert read_rows(connection, "sales.events") == expected_state[1][3]
        assert len(read_rows(connection, "accounts")) == 3


def test_a_chosen_table_keeps_its_checks_and_defaults(cluster, connection, tmp_path):
    function = make_table_name()
    connection.execute(f"CREATE FUNCTION {function}(int) RETURNS boolean RETURN $1 <> 13")
    name = create_table(
        connection,
        f"id int PRIMARY KEY DEFAULT 5 CHECK ({function}(id)), old int CHECK (old >= 0), "
        "day date DEFAULT current_date, code int DEFAULT 1, unset int DEFAULT 1, "
        "document jsonb DEFAULT '[1,2]'",
    )
    connection.execute("SET DateStyle = 'SQL, DMY'")
    connection.execute(f'ALTER TABLE {name} RENAME old TO "New name"')
    connection.execute(
        f"ALTER TABLE {name} ALTER code SET DEFAULT 2, ALTER unset DROP DEFAULT, "
        "ADD CHECK (day > '02/01/2024') NOT VALID"
    )

    def read_definitions():
        query = (
            "SELECT conname || pg_get_expr(conbin, conrelid) FROM pg_constraint "
            "WHERE contype = 'c' AND conrelid = %(name)s::regclass UNION ALL "
            "SELECT adnum || pg_get_expr(adbin, adrelid) FROM pg_attrdef "
            "WHERE adrelid = %(name)s::regclass ORDER BY 1"
        )
        return connection.execute(query, {"name": name}).fetchall()

    expected_definitions = read_definitions()
    assert len(expected_definitions) == 7
    cluster.run_command("backup", tmp_path / "backup", name)
    connection.execute(f"DROP TABLE {name}")
    cluster.run_command("restore", tmp_path / "backup")
    wait_until(lambda: list_tables(connection, name))
    assert read_definitions() == expected_definitions
    (tmp_path / "rows.csv").write_text("id\n1\n")
    assert_rejected(cluster, ["import", name, tmp_path / "rows.csv"], "CHECK constraint")


@pytest.mark.parametrize("removal", ["DROP TABLE {}", "ALTER TABLE {0} RENAME TO {0}_old"])
def test_a_chosen_table_keeps_its_sequences_and_types(cluster, connection, tmp_path, removal):
    shared = make_table_name()
    connection.execute(f"CREATE SEQUENCE {shared} START 500")
    name = create_table(
        connection,
        "id serial PRIMARY KEY, down smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -10), "
        f"label text DEFAULT 'n' || nextval('{shared}'), moment timestamp(0)",
    )
    connection.execute(f"INSERT INTO {name} (moment) VALUES (NULL), (NULL), (NULL)")
    connection.execute(f"DELETE FROM {name} WHERE id = 3")
    cluster.run_command("backup", tmp_path / "backup", name)
    connection.execute(removal.format(name))
    if "DROP" in removal:
        connection.execute(f"DROP SEQUENCE {shared}")
    cluster.run_command("restore", tmp_path / "backup")
    wait_until(lambda: list_tables(connection, name))
    connection.execute(f"DROP TABLE IF EXISTS {name}_old")
    query = (
        f"INSERT INTO {name} (moment) VALUES ('2024-01-01 00:00:00.7') RETURNING id > 3, "
        "down < -21, down % 10, substr(label, 2)::int > 502, moment::text"
    )
    assert connection.execute(query).fetchall() == [(True, True, -1, True, "2024-01-01 00:00:01")]
    with pytest.raises(psycopg.errors.GeneratedAlways):
        connection.execute(f"INSERT INTO {name} (down) VALUES (1)")
    connection.execute(f"DROP TABLE {name}")
    query = "SELECT sequencename FROM pg_sequences WHERE sequencename LIKE %s"
    assert connection.execute(query, [f"{name}%"]).fetchall() == []


def test_a_chosen_table_is_rejected_without_the_objects_of_its_rules(cluster, connection, tmp_path):
    schema = make_table_name()
    function = f'''{schema}."It's ""odd"""'''
    definitions = {
        "function": f"CREATE FUNCTION {function}(int) RETURNS boolean RETURN $1 % 2 = 1",
        "relation": f"CREATE VIEW {schema}.source AS SELECT",
    }
    connection.execute(f"CREATE SCHEMA {schema}; {'; '.join(definitions.values())}")
    name = create_table(
        connection,
        f"id int PRIMARY KEY CHECK ({function}(id) AND id > 0.5), "
        f"origin text DEFAULT '{schema}.source'::regclass::text, "
        "note text DEFAULT lower('it''s a.b(')",
    )
    cluster.run_command("backup", tmp_path / "backup", name)
    connection.execute(f"DROP TABLE {name}; DROP SCHEMA {schema} CASCADE; CREATE SCHEMA {schema}")
    connection.execute(f"CREATE VIEW {name} AS SELECT")
    assert_rejected(cluster, ["restore", tmp_path / "backup"], "a view or sequence is named")
    connection.execute(f"DROP VIEW {name}")
    for kind, definition in definitions.items():
        assert_rejected(cluster, ["restore", tmp_path / "backup"], f'lacks the {kind} "{schema}.')
        assert not list_tables(connection, name)
        connection.execute(definition)
    cluster.run_command("restore", tmp_path / "backup")
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute(f"INSERT INTO {name} VALUES (2)")
    row = connection.execute(f"INSERT INTO {name} VALUES (1) RETURNING *").fetchone()
    assert row == (1, f"{schema}.source", "it's a.b(")


def test_a_chosen_table_follows_changes_of_the_objects_of_its_rules(cluster, connection, tmp_path):
    schema = make_table_name()
    connection.execute(
        f"CREATE SCHEMA {schema}; CREATE FUNCTION {schema}.old(int) RETURNS bool RETURN $1 <> 13;"
        f"CREATE FUNCTION {schema}.dropped(int) RETURNS bool RETURN false"
    )
    name = create_table(
        connection,
        "id serial PRIMARY KEY, number int GENERATED BY DEFAULT AS IDENTITY, "
        f"code int CHECK ({schema}.old(code)) CHECK ({schema}.dropped(code))",
    )
    for index, statement in enumerate(
        [
            f"DROP FUNCTION {schema}.dropped CASCADE",
            f"ALTER FUNCTION {schema}.old RENAME TO new",
            f"ALTER SCHEMA {schema} RENAME TO {schema}_new",
            f"ALTER SEQUENCE {name}_id_seq INCREMENT 7 MAXVALUE 1000000",
            f"SELECT setval('{name}_number_seq', 50000)",
        ]
    ):
        connection.execute(statement)
        cluster.run_command("backup", tmp_path / f"backup-{index}", name)
        connection.execute(f"DROP TABLE {name}")
        cluster.run_command("restore", tmp_path / f"backup-{index}")
    query = "SELECT increment_by, max_value FROM pg_sequences WHERE sequencename = %s"
    assert connection.execute(query, [f"{name}_id_seq"]).fetchall() == [(7, 1000000)]
    query = f"INSERT INTO {name} (code) VALUES (%s) RETURNING number"
    assert connection.execute(query, [1]).fetchone()[0] > 50000
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute(query, [13])


def test_a_long_ddl_log_is_restored_whole(create_cluster, tmp_path):
    source = create_cluster(tservers=1, masters=1)
    # A table without ranges has no tablet, which keeps 5,100 creations quick.
    definition = "(id int, day date, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
    statements = [f"CREATE TABLE t{index} {definition}; DROP TABLE t{index}" for index in range(30)]
    with source.open_connection() as connection:
        for _ in range(170):
            connection.execute("; ".join(statements))
        connection.execute("CREATE ROLE analyst; CREATE VIEW answer AS SELECT 42")
        for _ in range(9):
            connection.execute(f"COMMENT ON VIEW answer IS '{'x' * 1_000_000}'")
    assert source.run_command("backup", tmp_path / "backup").stderr == ""
    assert_rejected(source, ["restore", tmp_path / "backup"], "new cluster", "--tables-only")
    source.run_command("restore", "--tables-only", tmp_path / "backup")
    source.destroy_cluster()

    target = create_cluster(tservers=1, masters=1)
    assert target.run_command("restore", tmp_path / "backup").stderr == ""
    with target.open_connection() as connection:
        query = "SELECT to_regrole('analyst') IS NOT NULL"
        wait_until(lambda: connection.execute(query).fetchone()[0])
        assert read_rows(connection, "answer") == ["(42)"]


def test_a_ddl_log_above_the_size_of_a_request_is_restored(create_cluster, tmp_path):
    def check_definitions(connection):
        query = "SELECT count(*) FROM pg_proc WHERE proname LIKE 'revision%'"
        wait_until(lambda: connection.execute(query).fetchone()[0] == 20)
        assert read_rows(connection, "orders") == ["(1,19)"]

    cluster = create_cluster(tservers=1, masters=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, size_0 int)")
        connection.execute("INSERT INTO orders VALUES (1, 19)")
        for index in range(20):
            connection.execute(f"""
                CREATE FUNCTION /* {"x" * (7 << 20)} */ revision_{index}() RETURNS int RETURN 1;
                ALTER TABLE orders RENAME size_{index} TO size_{index + 1}
            """)
    # The second backup is that of a restored cluster.
    for name in ("first", "second"):
        cluster.run_command("backup", tmp_path / name)
        cluster.destroy_cluster()
        cluster = create_cluster(tservers=1, masters=1)
        cluster.run_command("restore", tmp_path / name)
        shutil.rmtree(tmp_path / name)
        with cluster.open_connection() as connection:
            check_definitions(connection)
    cluster.stop_cluster()
    cluster.start_cluster()
    with cluster.open_connection() as connection:
        check_definitions(connection)


def test_backup_under_writes_is_one_snapshot(cluster, connection, tmp_path):
    columns, options = "id int PRIMARY KEY", "WITH (tablets = 4, history_window = '1s')"
    tables = sorted(create_table(connection, columns, options) for _ in range(3))
    stop_event = threading.Event()
    acknowledged_ids = []

    def insert_consecutive_ids():
        with cluster.open_connection() as writer:
            for key in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                writer.execute(f"INSERT INTO {tables[key % 3]} VALUES ({key})")
                acknowledged_ids.append(key)

    minimum_counts = []
    with ThreadPoolExecutor() as executor:
        insertion = executor.submit(insert_consecutive_ids)
        try:
            wait_until(lambda: len(acknowledged_ids) > 50)
            for index in range(3):
                minimum_counts.append(len(acknowledged_ids))
                result = cluster.run_command("backup", tmp_path / str(index), *tables)
                assert "omits views" in result.stderr
        finally:
            stop_event.set()
        insertion.result()

    query = " UNION ALL ".join(f"SELECT id FROM {table}" for table in tables)
    for index, minimum_count in enumerate(minimum_counts):
        connection.execute(f"DROP TABLE {', '.join(tables)}")
        cluster.run_command("restore", tmp_path / str(index))
        restored_ids = sorted(row[0] for row in connection.execute(query))
        assert restored_ids == list(range(len(restored_ids)))
        assert len(restored_ids) >= minimum_count


def test_tables_without_rows_or_ranges_are_restored(cluster, connection, tmp_path):
    tables = [
        create_table(connection, "id int PRIMARY KEY"),
        create_table(
            connection, "id int, day date, PRIMARY KEY (id, day)", "PARTITION BY RANGE (day)"
        ),
    ]
    for table in tables:
        cluster.run_command("backup", tmp_path / table, table)
        connection.execute(f"DROP TABLE {table}")
        assert "1 tables with 0 rows" in cluster.run_command("restore", tmp_path / table).stdout
        assert read_rows(connection, table) == []


@pytest.mark.parametrize(
    ("backup_name", "long_columns"), [("long_values", "abc"), ("long_defaults", "abcdef")]
)
def test_a_row_beyond_the_size_limit_is_restored(
    create_cluster, tmp_path, backup_name, long_columns
):
    cluster = create_cluster(masters=1, tservers=1)
    names = restore_oversized_rows(cluster, backup_name)
    row_bytes = " + ".join(f"length({column})" for column in long_columns)
    query = " UNION ALL ".join(f"SELECT {row_bytes}, md5(t::text) FROM {name} t" for name in names)
    query += " ORDER BY 1"
    with cluster.open_connection() as connection:
        expected_rows = connection.execute(query).fetchall()
        assert expected_rows[0][0] > 32 << 20
        cluster.run_command("backup", tmp_path / "backup", *names)
        connection.execute(f"DROP TABLE {', '.join(names)}")
        cluster.run_command("restore", tmp_path / "backup")
        assert connection.execute(query).fetchall() == expected_rows


def flip_middle_byte(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:-1])


def test_damaged_backup_or_existing_table_changes_nothing(cluster, connection, tmp_path):
    tables = sorted(create_extreme_table(connection) for _ in range(2))
    expected_rows = read_rows(connection, tables[0])
    backup, copy = tmp_path / "backup", tmp_path / "copy"
    cluster.run_command("backup", backup, *tables)
    assert_rejected(cluster, ["backup", backup], "not empty", "of the tables")
    assert_rejected(cluster, ["backup", copy, "absent"], '"absent" does not exist')
    connection.execute(f"DROP TABLE {tables[0]}")
    assert_rejected(cluster, ["restore", backup], f'"{tables[1]}" already exists')
    connection.execute(f"DROP TABLE {tables[1]}")
    initial_tables = list_tables(connection)
    assert tables[0] not in initial_tables

    for name in ["MANIFEST", "table-2.parquet"]:
        for damage_file in [flip_middle_byte, truncate_file, lambda path: path.unlink()]:
            shutil.copytree(backup, copy, dirs_exist_ok=True)
            damage_file(copy / name)
            assert_rejected(cluster, ["restore", copy], name)
            assert list_tables(connection) == initial_tables
    cluster.run_command("restore", backup)
    assert read_rows(connection, tables[0]) == expected_rows


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_restore_leaves_no_partial_table(create_cluster, tmp_path, signal_number):
    cluster, table = create_cluster(tservers=1, masters=1), make_table_name()
    pq.write_table(pa.table({"id": range(1000)}), tmp_path / "rows.parquet")
    cluster.run_command("import", "--create", "--key", "id", table, tmp_path / "rows.parquet")
    cluster.run_command("backup", tmp_path / "backup")
    with cluster.open_connection() as connection:
        connection.execute(f"DROP TABLE {table}")
        # The restore cannot finish while the only tablet server is paused.
        cluster.pause_nodes("tserver-0")
        arguments = ["restore", "--dir", cluster.directory, tmp_path / "backup"]
        with subprocess.Popen([BUILD_DIRECTORY / "bin" / "nyala", *arguments]) as process:
            wait_until(lambda: list_tables(connection, "nyala_restore_%"))
            process.send_signal(signal_number)
        cluster.resume_nodes("tserver-0")
        assert process.returncode != 0
        assert table not in list_tables(connection)
        if signal_number == signal.SIGINT:
            wait_until(lambda: list_tables(connection) == [])

        cluster.run_command("restore", tmp_path / "backup")
        wait_until(lambda: list_tables(connection) == [table])
        assert len(read_rows(connection, table)) == 1000
