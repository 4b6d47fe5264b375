"""Backups of several points: changes, new bases, resumption, expiry and `--continuous`."""

import itertools
import random
import re
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import nyala
import psycopg
import pyarrow.parquet as pq
import pytest
from backup_files import list_snapshots, parse_point, read_last_manifest
from cluster_control import BUILD_DIRECTORY, fetch_page, run_nyala, wait_until
from process.cluster.test_recovered_catalog import read_survivor_command, recover_masters
from process.interchange.table_helpers import (
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)
from sql.read.test_snapshot_leases import expire_unleased_snapshots

PROGRAM = BUILD_DIRECTORY / "bin" / "nyala"
RANGED = "PARTITION BY RANGE (day) WITH (tablets = 2)"


def add_point(cluster, directory, *arguments):
    return parse_point(cluster.run_command("backup", directory, *arguments).stdout)


def list_table_names(connection):
    return {row[0] for row in connection.execute("SELECT tablename FROM pg_tables")}


def restore_copy(cluster, connection, directory, table, *arguments):
    """Returns the name of the copy."""
    name = make_table_name()
    cluster.run_command("restore", directory, table, "--as", name, *arguments)
    wait_until(lambda: name in list_table_names(connection))
    return name


def read_restored_rows(cluster, connection, directory, table, *arguments):
    name = restore_copy(cluster, connection, directory, table, *arguments)
    rows = read_rows(connection, name)
    connection.execute(f"DROP TABLE {name}")
    return rows


def check_steps(cluster, connection, directory, table, steps):
    """Each step has statements, and whether its point needs a base."""
    expected_rows = {}
    for statements, needs_base in steps:
        for statement in statements:
            connection.execute(statement.format(table))
        point = add_point(cluster, directory, table)
        assert point["base_count"] == needs_base, statements
        expected_rows[point["snapshot"]] = read_rows(connection, table)
    for snapshot, rows in expected_rows.items():
        assert read_restored_rows(cluster, connection, directory, table, "--at", snapshot) == rows


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_each_point_has_its_rows_and_columns(cluster, connection, tmp_path, monkeypatch, key):
    monkeypatch.setenv("NYALA_RESTORE_MAX_KEYS", "40")
    table = create_table(connection, f"id int {key}, a text, b int")
    steps = [
        (["INSERT INTO {} SELECT i, 'x', NULL FROM generate_series(1, 50) i"], True),
        (["DELETE FROM {} WHERE id % 5 = 0", "UPDATE {} SET a = NULL WHERE id % 3 = 0"], False),
        (["INSERT INTO {} VALUES (5, 'again', 1)", "ALTER TABLE {} ADD c int DEFAULT 7"], False),
        (["ALTER TABLE {} RENAME a TO d", "UPDATE {} SET b = id WHERE id > 1"], False),
        (["DELETE FROM {} WHERE b IS NULL", "ALTER TABLE {} DROP d"], False),
        (["ALTER TABLE {} ALTER c TYPE text"], True),
        (["TRUNCATE {}", "INSERT INTO {} VALUES (2, 2)"], True),
    ]
    check_steps(cluster, connection, tmp_path / "backup", table, steps)


def test_removed_ranges_need_no_base(cluster, connection, tmp_path):
    table = create_table(connection, "id int, day int, note text, PRIMARY KEY (id, day)", RANGED)
    add_range = (
        "CREATE TABLE {{0}}_{0} PARTITION OF {{0}} FOR VALUES FROM ({0}) TO ({0} + 1)".format
    )
    insert = "INSERT INTO {{0}} SELECT generate_series({1}, 9), {0}, 'from {1}'".format
    steps = [
        ([add_range(1), add_range(2), add_range(3), *(insert(day, 1) for day in (1, 2, 3))], True),
        (["UPDATE {} SET note = 'changed' WHERE id = 1", add_range(4), insert(4, 1)], False),
        (["DROP TABLE {}_1", "DELETE FROM {} WHERE id = 2"], False),
        ([add_range(1), insert(1, 5), "TRUNCATE {}_2", insert(2, 7)], False),
    ]
    check_steps(cluster, connection, tmp_path / "backup", table, steps)


def test_names_that_change_their_meaning_give_a_base(cluster, connection, tmp_path):
    kind = make_table_name()
    connection.execute(f"CREATE TYPE {kind} AS ENUM ('old')")
    table = create_table(connection, f"id int PRIMARY KEY, a int, b int, kind {kind}")
    connection.execute(f"INSERT INTO {table} VALUES (1, 2, 3, 'old')")
    add_point(cluster, tmp_path / "backup", table)
    for statement in [
        f"ALTER TYPE {kind} RENAME VALUE 'old' TO 'new'",
        f"ALTER TABLE {table} DROP a; ALTER TABLE {table} RENAME b TO a",
    ]:
        connection.execute(statement)
        assert "gets a new base" in cluster.run_command("backup", tmp_path / "backup", table).stderr
    assert read_restored_rows(cluster, connection, tmp_path / "backup", table) == ["(1,3,new)"]


def test_tombstones_and_lowered_versions_are_restored(cluster, connection, tmp_path):
    columns, backup = "id int PRIMARY KEY, version int NOT NULL", tmp_path / "backup"
    lasting = create_table(connection, columns, "WITH (version_column = version)")
    expiring = create_table(
        connection, columns, "WITH (version_column = version, tombstone_retention = '1s')"
    )
    for table in (lasting, expiring):
        connection.execute(f"INSERT INTO {table} SELECT generate_series(1, 4), 8")
        connection.execute(f"DELETE FROM {table} WHERE id IN (1, 2)")
    add_point(cluster, backup, lasting, expiring)
    for table in (lasting, expiring):
        connection.execute(f"DELETE FROM {table} WHERE id = 3; INSERT INTO {table} VALUES (2, 9)")
    add_point(cluster, backup, lasting, expiring)
    wait_until(lambda: connection.execute(f"INSERT INTO {expiring} VALUES (3, 1)").rowcount)
    assert add_point(cluster, backup, lasting, expiring)["base_count"] == 0
    assert not list(max(backup.glob("point-*")).glob("tombstones-*"))

    assert read_restored_rows(cluster, connection, backup, expiring) == ["(2,9)", "(3,1)", "(4,8)"]
    copy = restore_copy(cluster, connection, backup, lasting)
    connection.execute(f"INSERT INTO {copy} SELECT generate_series(1, 5), 8")
    assert read_rows(connection, copy) == ["(2,9)", "(4,8)", "(5,8)"]


def test_a_large_table_has_parts_and_small_increments(cluster, connection, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY, amount int", "WITH (tablets = 4)")
    rows = {"id": range(600_000), "amount": [random.getrandbits(31) for _ in range(600_000)]}
    client = nyala.connect(cluster.directory)
    client.open_table(table).insert(rows)
    wait_until(lambda: re.search(rf"{table}\s.*600,?000", cluster.run_command("tables").stdout))
    backup = tmp_path / "backup"
    first = add_point(cluster, backup, table)
    assert len(list(backup.glob("table-1.parquet/*"))) == 2
    file_name = read_last_manifest(backup)["tables"][0]["file_name"]
    assert pq.read_table(backup / file_name).num_rows == 600_000
    connection.execute(f"UPDATE {table} SET amount = 0 WHERE id % 1000 = 0")
    assert add_point(cluster, backup, table)["added_bytes"] < first["added_bytes"] / 50
    copy = restore_copy(cluster, connection, backup, table)
    query = f"SELECT count(*) FROM {table} FULL JOIN {copy} USING (id, amount)"
    assert connection.execute(query).fetchone() == (600_000,)
    connection.execute(f"DROP TABLE {copy}")

    # A continuous backup spreads a new base over two points, and keeps it through an expiry.
    command = [PROGRAM, "backup", backup, table, "--dir", cluster.directory, "--full"]
    command += ["--continuous", "--jobs", "1", "--interval", "1h"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        point = parse_point(process.stdout.readline())
        process.kill()
    assert point["base_count"] == 0
    assert first["added_bytes"] / 3 < point["added_bytes"] < first["added_bytes"] * 2 / 3
    run_nyala("backup", backup, "--expire-before", point["snapshot"])
    assert "Verified 1 points" in run_nyala("backup", backup, "--verify").stdout
    connection.execute(f"DELETE FROM {table} WHERE id % 100 = 1")
    connection.execute(f"UPDATE {table} SET amount = 1 WHERE id % 100 = 2")
    assert add_point(cluster, backup, table, "--keep", "0s")["base_count"] == 1
    assert not (backup / "table-1.parquet").exists()
    copy = restore_copy(cluster, connection, backup, table)
    query = f"SELECT count(*) FROM {table} FULL JOIN {copy} USING (id, amount)"
    assert connection.execute(query).fetchone() == (594_000,)
    connection.execute(f"DROP TABLE {table}, {copy}")


def test_a_time_selects_the_last_point_before_it(cluster, connection, tmp_path):
    table, backup = create_table(connection, "id serial CONSTRAINT own_key PRIMARY KEY"), tmp_path
    points = []
    for _ in range(2):
        connection.execute(f"INSERT INTO {table} DEFAULT VALUES")
        points.append(add_point(cluster, backup, table))
    query = "SELECT ((%s::timestamptz - %s::interval) AT TIME ZONE 'Asia/Kolkata')::text"
    for offset, row_count in [("0", 2), ("1 microsecond", 1)]:
        [time] = connection.execute(query, [points[1]["time"], offset]).fetchone()
        time += " Asia/Kolkata" if row_count == 2 else "+05:30"
        assert (
            len(read_restored_rows(cluster, connection, backup, table, "--at", time)) == row_count
        )
    assert_rejected(cluster, ["restore", backup, "--at", "2020-01-01"], points[0]["time"])
    assert "neither" in cluster.run_command("restore", backup, "--at", "5", check=False).stderr
    assert_rejected(cluster, ["restore", backup], "already exists", "--as")
    assert_rejected(cluster, ["restore", backup, "--as", table], "already exists")
    assert_rejected(cluster, ["restore", backup, "--as", "other.copy"], "stays in its schema")

    # The copy has a sequence and a key of its own.
    copy = restore_copy(cluster, connection, backup, table)
    connection.execute(f"DROP TABLE {table}")
    connection.execute(f"INSERT INTO {copy} DEFAULT VALUES")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(f"INSERT INTO {copy} VALUES (1)")


def test_a_lost_manifest_is_not_replaced_by_an_earlier_point(cluster, connection, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY")
    snapshot = [add_point(cluster, tmp_path, table)["snapshot"] for _ in range(3)][1]
    (tmp_path / f"point-{snapshot}/MANIFEST").unlink()
    assert_rejected(cluster, ["backup", tmp_path, "--verify"], f"{snapshot}/MANIFEST is missing")
    assert_rejected(cluster, ["restore", tmp_path, "--at", snapshot, "--as", "x"], "is missing")


def test_another_selection_or_directory_is_rejected(cluster, connection, tmp_path):
    tables = [create_table(connection, "id int PRIMARY KEY") for _ in range(2)]
    add_point(cluster, tmp_path / "backup", *tables)
    assert_rejected(cluster, ["backup", tmp_path / "backup", tables[0]], "a backup of the tables")
    assert_rejected(cluster, ["restore", tmp_path / "backup", "--as", "copy"], "exactly one table")
    (tmp_path / "table-1.parquet").touch()
    assert_rejected(cluster, ["backup", tmp_path, *tables], "not empty")
    assert (tmp_path / "table-1.parquet").exists()


def test_backups_hold_a_bounded_history(cluster, connection, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY")
    handle = nyala.connect(cluster.directory).open_table(table)
    handle.create_consumer("warehouse")
    add_point(cluster, tmp_path / "once", table, "--hold-history", "0s")
    assert len(handle.list_consumers()) == 1
    for index in range(5):
        add_point(cluster, tmp_path / str(index), table)
    assert len(handle.list_consumers()) == 5
    connection.execute(f"INSERT INTO {table} VALUES (1)")
    assert add_point(cluster, tmp_path / "4", table)["base_count"] == 0
    assert add_point(cluster, tmp_path / "4", table, "--full")["base_count"] == 1
    assert add_point(cluster, tmp_path / "0", table)["base_count"] == 1


def test_a_point_outlives_the_history_window(cluster, connection, tmp_path):
    table = create_table(connection, "id int, version int", "WITH (history_window = '1s')")
    connection.execute(f"INSERT INTO {table} VALUES (1, 0), (2, 0)")
    add_point(cluster, tmp_path, table)
    connection.execute(f"DELETE FROM {table} WHERE id = 1")
    expire_unleased_snapshots(connection, table)
    assert add_point(cluster, tmp_path, table)["base_count"] == 0
    assert read_restored_rows(cluster, connection, tmp_path, table) == read_rows(connection, table)


@pytest.mark.parametrize("has_earlier_point", [False, True])
def test_an_interrupted_point_is_resumed(cluster, connection, tmp_path, has_earlier_point):
    tables = sorted(create_table(connection, "id int PRIMARY KEY, note text") for _ in range(2))
    if has_earlier_point:
        add_point(cluster, tmp_path, *tables)
    for table, row_count in zip(tables, [1, 20_000], strict=True):
        connection.execute(
            f"INSERT INTO {table} SELECT i, md5(i::text) FROM generate_series(1, {row_count}) i"
        )
    expected_rows = read_rows(connection, tables[1])
    command = ["prlimit", "--fsize=100000", "--core=0", PROGRAM, "backup", tmp_path, *tables]
    command += ["--jobs", "1", "--dir", cluster.directory]
    # With SIGXFSZ ignored, the second table's write fails. Otherwise, it kills the process.
    assert subprocess.run(command, restore_signals=False).returncode == 1
    [saved_path] = tmp_path.glob("point-*/changes-1*" if has_earlier_point else "table-1*")
    saved_inode = saved_path.stat().st_ino
    connection.execute(f"DELETE FROM {tables[1]} WHERE id > 1")
    assert subprocess.run(command).returncode == -signal.SIGXFSZ

    assert "lacks 1 parts" in cluster.run_command("backup", tmp_path, *tables).stderr
    assert saved_path.stat().st_ino == saved_inode
    assert not [*tmp_path.rglob("*.tmp"), *tmp_path.rglob("PROGRESS")]
    arguments = (cluster, connection, tmp_path, tables[1], "--at")
    resumed, latest = list_snapshots(tmp_path)[-2:]
    assert read_restored_rows(*arguments, resumed) == expected_rows
    assert read_restored_rows(*arguments, latest) == read_rows(connection, tables[1])


def test_long_chains_are_verified_and_expired(cluster, connection, tmp_path):
    table, backup = create_table(connection, "id int PRIMARY KEY"), tmp_path / "backup"
    command = [PROGRAM, "backup", backup, table, "--dir", cluster.directory]
    command += ["--continuous", "--interval", "0s"]
    points = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        # Each object counts as 64 KiB, so the 66th point with changes gets a new base.
        for line in process.stdout:
            points.append(parse_point(line))
            if points[-1]["base_count"] == 1 and len(points) > 1:
                break
            if len(points) == 1 or points[-1]["row_count"] > points[-2]["row_count"]:
                connection.execute(f"INSERT INTO {table} VALUES ({points[-1]['row_count']})")
        process.terminate()
        process.communicate()
    assert process.returncode == 0
    snapshot, row_count = points[-2]["snapshot"], points[-2]["row_count"]
    assert row_count > 60
    run_nyala("backup", backup, "--expire-before", snapshot)
    assert list_snapshots(backup)[0] == snapshot
    assert "Verified" in run_nyala("backup", backup, "--verify").stdout
    assert (
        len(read_restored_rows(cluster, connection, backup, table, "--at", snapshot)) == row_count
    )

    initial_names = list_table_names(connection)
    for pattern in ["table-1.parquet", "point-*/changes-*", "point-*/chain-*"]:
        path = min(backup.glob(pattern))
        contents = path.read_bytes()
        for damaged in [
            contents[:-1],
            contents[:9] + bytes([contents[9] ^ 1]) + contents[10:],
            None,
        ]:
            path.unlink() if damaged is None else path.write_bytes(damaged)
            assert_rejected(cluster, ["backup", backup, "--verify"], path.name)
            assert_rejected(cluster, ["restore", backup, "--at", snapshot, "--as", "x"], path.name)
        path.write_bytes(contents)
    assert list_table_names(connection) == initial_names

    add_point(cluster, backup, table, "--full", "--keep", "0s")
    assert len(list(backup.iterdir())) == 1
    assert read_restored_rows(cluster, connection, backup, table) == read_rows(connection, table)


def test_a_recovery_of_the_masters_gives_a_base(create_cluster, tmp_path):
    cluster = create_cluster(tservers=1)
    cluster.open_connection().execute("CREATE TABLE notes (id int PRIMARY KEY)")
    add_point(cluster, tmp_path)
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    with recover_masters(cluster, command):
        assert [add_point(cluster, tmp_path)["base_count"] for _ in range(2)] == [1, 0]


def test_continuous_backup_under_faults_has_consistent_points(
    free_addresses, create_cluster, tmp_path
):
    cluster, backup = create_cluster(masters=1, tservers=3), tmp_path / "backup"
    session = cluster.open_connection()
    session.execute("CREATE TABLE debits (id int PRIMARY KEY) WITH (tablets = 3)")
    session.execute("CREATE TABLE credits (id int) WITH (tablets = 3)")
    stop_event = threading.Event()

    def write_transfers():
        with cluster.open_connection() as writer:
            for key in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                writer.execute(
                    f"INSERT INTO debits VALUES ({key}); INSERT INTO credits VALUES ({key})"
                )

    def read_lag():
        page = fetch_page(free_addresses[0], "/metrics")[1]
        return float(re.search(r"^nyala_backup_lag_seconds (\S+)", page, re.MULTILINE)[1])

    def wait_for_rows(process):
        """Returns the first point with all rows that exist now."""
        [row_count] = session.execute("SELECT count(*) FROM debits").fetchone()
        points = map(parse_point, process.stdout)
        return next(point for point in points if point["row_count"] > 2 * row_count)

    command = [PROGRAM, "backup", backup, "--dir", cluster.directory, "--continuous"]
    command += ["--interval", "200ms", "--http", free_addresses[0], "--insecure"]
    with ThreadPoolExecutor() as executor:
        transfers = executor.submit(write_transfers)
        try:
            for restart_index in range(2):
                with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
                    try:
                        early_point = wait_for_rows(process)
                        if restart_index == 0:
                            cluster.kill_nodes("tserver-0")
                            wait_for_rows(process)
                            cluster.start_nodes("tserver-0")
                            continue
                        cluster.pause_nodes("master-0")
                        wait_until(lambda: read_lag() > 1)
                        cluster.resume_nodes("master-0")
                        session.execute("CREATE VIEW total AS SELECT count(*) FROM credits")
                        late_point = wait_for_rows(process)
                    finally:
                        process.kill()
        finally:
            stop_event.set()
        transfers.result()
    cluster.destroy_cluster()

    for point, has_view in [(early_point, False), (late_point, True)]:
        target = create_cluster(masters=1, tservers=1)
        target.run_command("restore", backup, "--at", point["time"])
        with target.open_connection() as connection:
            wait_until(lambda: "debits" in list_table_names(connection))
            expected_rows = sorted(f"({key})" for key in range(point["row_count"] // 2))
            assert read_rows(connection, "debits") == expected_rows
            assert read_rows(connection, "credits") == expected_rows
            query = "SELECT to_regclass('total') IS NOT NULL"
            assert connection.execute(query).fetchone() == (has_view,)
        assert_rejected(target, ["backup", backup], "of another cluster")
        target.destroy_cluster()
    shutil.rmtree(backup)
