"""Splits of tablets, from SQL, the command and the native client, under load."""

import json
import os
import subprocess

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import ROW_COUNT, create_counters, run_checked_load


def count_tablets(cluster, table_name):
    tables = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
    return next(t["health"]["tablet_count"] for t in tables if t["table"]["name"] == table_name)


def get_options(connection, table_name):
    query = "SELECT reloptions FROM pg_class WHERE relname = %s"
    return connection.execute(query, [table_name]).fetchone()[0]


def test_splits_fail_no_request(create_cluster):
    cluster = create_cluster(masters=1)
    create_counters(cluster)
    with cluster.open_connection() as connection, cluster.open_connection() as reader:
        connection.execute("ALTER TABLE counters SET (tablets = 30)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("DECLARE rows CURSOR FOR SELECT id, n FROM counters")
        rows = reader.execute("FETCH 5 FROM rows").fetchall()
        with run_checked_load(cluster):
            wait_until(lambda: count_tablets(cluster, "counters") == 30)
        rows += reader.execute("FETCH ALL FROM rows").fetchall()
        assert sorted(rows) == [(key, 0) for key in range(1, ROW_COUNT + 1)]
        assert reader.execute("SELECT count(*), max(n) FROM counters").fetchone() == (ROW_COUNT, 0)
        reader.execute("COMMIT")
        with run_checked_load(cluster):
            assert "has 48 tablets" in cluster.run_command("split", "counters", "48").stdout
        assert get_options(connection, "counters") == ["tablets=48"]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot be merged"):
            connection.execute("ALTER TABLE counters SET (tablets = 47)")
        connection.execute("ALTER TABLE counters ADD serial_number serial")
        assert count_tablets(cluster, "counters") == 48


def test_open_transactions_commit_across_a_split(create_cluster):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection, cluster.open_connection() as writer:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (tablets = 1)")
        connection.execute("INSERT INTO t SELECT generate_series(1, 100), 0")
        connection.execute("ALTER TABLE t SET (tablets = 16)")
        count = 0
        while count_tablets(cluster, "t") < 16:
            with writer.transaction():
                assert writer.execute("UPDATE t SET n = n + 1").rowcount == 100
                writer.execute("INSERT INTO t VALUES (%s, 0)", [1000 + count])
                writer.execute("DELETE FROM t WHERE id = %s", [1000 + count])
            count += 1
        assert writer.execute("SELECT count(*), sum(n) FROM t").fetchone() == (100, 100 * count)
        with writer.transaction():
            writer.execute("TRUNCATE t")
            writer.execute("INSERT INTO t SELECT generate_series(1, 50), 1")
        assert connection.execute("SELECT count(*), sum(n) FROM t").fetchone() == (50, 50)
        assert count_tablets(cluster, "t") == 16


@pytest.mark.skipif(os.geteuid() != 0, reason="attaching strace needs root")
@pytest.mark.parametrize("error_name", ["EPERM", "EOPNOTSUPP"])
def test_a_split_copies_files_without_hard_links(create_cluster, tmp_path, error_name):
    cluster = create_cluster(masters=1, tservers=1)
    trace_path = tmp_path / "trace"
    command = ["strace", "-f", "-o", trace_path, "-e", "trace=/^link(at)?$"]
    command += ["-e", f"inject=/^link(at)?$:error={error_name}"]
    command += ["-p", str(cluster.get_node("tserver-0")["pid"])]
    with (
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as strace,
        cluster.open_connection() as connection,
    ):
        try:
            assert "attached" in strace.stderr.readline()
            connection.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
            connection.execute("INSERT INTO t SELECT generate_series(1, 1000)")
            connection.execute("ALTER TABLE t SET (tablets = 2)")
            wait_until(lambda: count_tablets(cluster, "t") == 2)
        finally:
            strace.terminate()
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (1000,)
    assert "INJECTED" in trace_path.read_text()


def test_ranges_and_backups_keep_the_raised_count(create_cluster, tmp_path):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) "
            "PARTITION BY RANGE (day) WITH (tablets = 2)"
        )
        connection.execute("SELECT nyala.add_range_partition('events', 0, 1)")
        connection.execute("INSERT INTO events SELECT generate_series(1, 100), 0")
        nyala.connect(cluster.directory).set_tablet_count("events", 5)
        connection.execute("SELECT nyala.add_range_partition('events', 1, 2)")
        connection.execute("INSERT INTO events SELECT generate_series(1, 100), 1")
        wait_until(lambda: count_tablets(cluster, "events") == 10)
        ranges = connection.execute("SELECT count(*) FROM nyala.list_range_partitions('events')")
        assert ranges.fetchone() == (2,)
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("INSERT INTO events VALUES (1, 2)")
        cluster.run_command("backup", str(tmp_path / "backup"), "events")
        connection.execute("DROP TABLE events")
        cluster.run_command("restore", str(tmp_path / "backup"))
        assert count_tablets(cluster, "events") == 10
        assert connection.execute("SELECT count(*) FROM events WHERE id = 7").fetchone() == (2,)


def test_a_new_range_follows_the_cluster(create_cluster):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE small (id int PRIMARY KEY)")
        connection.execute(
            "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
        )
        cluster.start_cluster(tservers=6)
        connection.execute("SELECT nyala.add_range_partition('events', 1, 2)")
        assert count_tablets(cluster, "events") == 6
        assert count_tablets(cluster, "small") == 6


def test_small_tables_are_split_for_bulk_loads(create_cluster, tmp_path):
    row_count = 100_000
    cluster = create_cluster(masters=1, tservers=4)
    path = tmp_path / "rows.csv"
    path.write_text("id,label\n" + "".join(f"{key},{key:040}\n" for key in range(row_count)))
    with cluster.open_connection() as connection:
        table_names = [f"t{index}" for index in range(16)] + ["small", "copied", "imported"]
        for name in table_names:
            connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, label text)")
        assert [count_tablets(cluster, name) for name in table_names[15:]] == [8, 1, 1, 1]

        connection.execute("INSERT INTO small SELECT generate_series(1, 1000), ''")
        with connection.cursor().copy("COPY copied FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(path.read_bytes())
        cluster.run_command("import", "imported", path)
        connection.execute("CREATE TABLE selected AS SELECT * FROM copied")
        for name in ("copied", "imported", "selected"):
            wait_until(lambda name=name: count_tablets(cluster, name) == 8)
            summary = connection.execute(f"SELECT count(*), sum(id) FROM {name}").fetchone()
            assert summary == (row_count, sum(range(row_count)))
        assert count_tablets(cluster, "small") == 1


def test_a_split_does_not_multiply_the_size_of_a_table(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, body text) WITH (tablets = 1, history_window = '1h')"
    )
    session.execute("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 100000) n")

    def measure_size(tablet_count):
        session.execute(f"ALTER TABLE t SET (tablets = {tablet_count})")

        def find_size():
            [table] = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
            statistics = table["statistics"]
            reported_count = statistics["tablet_count"] - statistics["unreported_tablet_count"]
            return reported_count == tablet_count and statistics["disk_bytes"]

        return wait_until(find_size)

    # The first split flushes the rows, which have 1.6 MB of random digits.
    assert 1_500_000 < measure_size(8) < 7_000_000
