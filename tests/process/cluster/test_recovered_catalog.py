"""Masters that are recovered from one survivor lose only the DDL that it missed."""

import re
import subprocess
from contextlib import contextmanager
from pathlib import Path

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import get_cluster_status, wait_until_healthy
from process.cluster.test_lost_replicas import send_increment
from sql.statements import try_statement

LOST_MASTERS = ["master-0", "master-2"]


def read_survivor_command(cluster):
    path = Path(f"/proc/{cluster.get_node('master-1')['pid']}/cmdline")
    return path.read_text().split("\0")[:-1]


def connect_to_new_gateway(cluster):
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0", wait=False)
    dsn = cluster.get_dsn()
    wait_until(lambda: psycopg.pq.PGconn.connect(dsn.encode()).status == psycopg.pq.ConnStatus.OK)
    return cluster.open_connection()


def start_recovery(cluster, survivor_command, **options):
    cluster.stop_nodes("gateway-0")
    for name in LOST_MASTERS:
        cluster.wipe_node(name)
    command = [*survivor_command, "--recover-incarnation"]
    refusal = subprocess.run([*command, "0"], capture_output=True, text=True).stderr
    return subprocess.Popen([*command, re.search(r"expected=(\d+)", refusal)[1]], **options)


def adopt_tablets(cluster):
    """Returns the output of `nyala recover`, once no tablet server has yet to report."""

    def run_recovery():
        result = cluster.run_command("recover", "--accept-data-loss", check=False)
        return result if result.returncode == 0 else None

    return wait_until(run_recovery, timeout=120).stdout


@contextmanager
def recover_masters(cluster, survivor_command):
    """Yields a session of the recovered cluster."""
    with start_recovery(cluster, survivor_command) as survivor:
        try:
            adopt_tablets(cluster)
            wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
            yield connect_to_new_gateway(cluster)
        finally:
            survivor.kill()


def test_table_that_a_missed_transaction_wrote_stays_usable(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    # The survivor is in the majority for the table, and not for the migration.
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE migrations (id int PRIMARY KEY) WITH (tablets = 1)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("CREATE VIEW report AS SELECT 1; INSERT INTO migrations VALUES (1)")
    # This tells the tablet server the catalog version.
    session.execute("CREATE TABLE lost (id int PRIMARY KEY)")
    with recover_masters(cluster, command) as session:
        assert try_statement(session, "INSERT INTO migrations VALUES (2)") == "INSERT 0 1"
        assert try_statement(session, "TABLE migrations ORDER BY id") == [(1,), (2,)]


def test_older_consumers_must_reload(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    create_consumer = "SELECT nyala.create_consumer('orders', 'warehouse')"
    open_batch = "SELECT since FROM nyala.open_change_batch('orders', 'warehouse')"
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute(create_consumer)
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("INSERT INTO orders VALUES (1)")
    session.execute(open_batch)
    with recover_masters(cluster, command) as session:
        assert try_statement(session, open_batch) == "72000"
        session.execute("SELECT nyala.drop_consumer('orders', 'warehouse')")
        session.execute(create_consumer)
        assert try_statement(session, open_batch) == [(0,)]


def test_older_sequences_return_no_value_until_setval(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE orders (id serial PRIMARY KEY) WITH (tablets = 1)")
    session.execute("INSERT INTO orders DEFAULT VALUES")
    session.execute("CREATE SEQUENCE unused")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("INSERT INTO orders SELECT FROM generate_series(2, 3000)")
    session.execute("SELECT nextval('unused')")
    insert = "INSERT INTO orders DEFAULT VALUES RETURNING id"
    with recover_masters(cluster, command) as session:
        assert try_statement(session, insert) == "55000"
        session.execute("SELECT setval('orders_id_seq', 3000)")
        assert try_statement(session, insert) == [(3001,)]
        session.execute("CREATE SEQUENCE later")
        session = connect_to_new_gateway(cluster)
        assert session.execute(insert).fetchone()[0] > 3001
        assert try_statement(session, "SELECT nextval('later')") == [(1,)]
        assert try_statement(session, "SELECT nextval('unused')") == "55000"


def test_sequences_are_fenced_after_a_crash_during_the_recovery(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE SEQUENCE ids")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("SELECT nextval('ids')")
    with start_recovery(cluster, command, stderr=subprocess.PIPE, text=True) as survivor:
        try:
            assert any("started leading" in line for line in survivor.stderr)
        finally:
            survivor.kill()
    cluster.start_nodes("master-1", *LOST_MASTERS, wait=False)
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    assert try_statement(connect_to_new_gateway(cluster), "SELECT nextval('ids')") == "55000"


def test_missed_column_changes_are_reverted_or_leave_the_table_unusable(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    for name in ("added", "dropped", "nullable", "unchanged"):
        session.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, size int NOT NULL)")
        session.execute(f"INSERT INTO {name} VALUES (1, 10)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("ALTER TABLE added ADD note text")
    session.execute("UPDATE added SET note = 'lost'")
    session.execute("ALTER TABLE dropped DROP size")
    session.execute("ALTER TABLE nullable ALTER size DROP NOT NULL")

    def list_unusable_tables():
        problems = str(get_cluster_status(cluster)["problems"])
        return re.findall(r'lost a change of table "(\w+)"', problems)

    with recover_masters(cluster, command) as session:
        wait_until(lambda: list_unusable_tables() == ["dropped", "nullable"])
        assert try_statement(session, "ALTER TABLE added ADD weight bigint") == "0A000"
        session.execute("INSERT INTO added VALUES (2, 20)")
        assert try_statement(session, "TABLE added ORDER BY id") == [(1, 10), (2, 20)]
        session.execute("ALTER TABLE unchanged ADD weight bigint")
        assert try_statement(session, "TABLE unchanged") == [(1, 10, None)]
        session.execute("TRUNCATE added")
        session.execute("ALTER TABLE added ADD weight bigint")
        session.execute("DROP TABLE dropped, nullable")
        assert list_unusable_tables() == []


def test_recovered_masters_adopt_a_missed_recovery_of_a_tablet(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=1")
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)")
    wait_until_healthy(cluster)
    cluster.kill_nodes("tserver-0")
    for order_id in range(100):
        session.execute("INSERT INTO orders VALUES (%s)", [order_id])
    # The recorded membership index passes the end of the surviving replica's log.
    lost_names = ("tserver-1", "tserver-2")
    for name in lost_names:
        address = cluster.get_node(name)["address"]
        cluster.run_command("server", "maintenance", "--no-wait", address)
        wait_until(
            lambda address=address: any(
                server["leader_count"] and server["address"] != address
                for server in get_cluster_status(cluster)["servers"]
            )
        )
        cluster.run_command("server", "activate", address)
    command = read_survivor_command(cluster)
    cluster.kill_nodes("master-1", *lost_names)
    cluster.start_nodes("tserver-0")
    wait_until(
        lambda: (
            "Recovered" in cluster.run_command("recover", "--accept-data-loss", check=False).stdout
        )
    )
    cluster.start_nodes(*lost_names)
    wait_until_healthy(cluster)
    with start_recovery(cluster, command) as survivor:
        try:
            wait_until(lambda: get_cluster_status(cluster)["health"]["unavailable_count"] == 0)
        finally:
            survivor.kill()


def test_missed_rewrites_lose_no_rows(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    rows = [(number, number) for number in range(1, 101)]
    for name, key in [("trucks", "PRIMARY KEY"), ("trips", ""), ("depots", "PRIMARY KEY")]:
        session.execute(f"CREATE TABLE {name} (id int {key}, speed int)")
        session.execute(f"INSERT INTO {name} SELECT id, id FROM generate_series(1, 100) id")
    session.execute("CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM trucks")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("ALTER TABLE trucks ALTER speed SET NOT NULL")
    session.execute("ALTER TABLE trips ADD token float8 DEFAULT random()")
    session.execute("ALTER TABLE depots ALTER speed TYPE bigint")
    session.execute("INSERT INTO trucks VALUES (101, 101)")
    session.execute("REFRESH MATERIALIZED VIEW totals")
    with start_recovery(cluster, command) as survivor:
        try:
            session = connect_to_new_gateway(cluster)
            output = adopt_tablets(cluster)
            assert "Table trucks: gets" in output
            assert "is created for depots's" in output
            query = "SELECT relname FROM pg_class WHERE relname LIKE 'recovered%' AND relkind = 'r'"
            wait_until(lambda: session.execute(query).fetchall())
            ((recovered_name,),) = session.execute(query).fetchall()
            session.execute("DROP TABLE depots")
            wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
            assert try_statement(session, f"TABLE {recovered_name} ORDER BY id") == rows
            assert try_statement(session, "TABLE trips ORDER BY id") == rows
            assert try_statement(session, "TABLE totals") == [(101,)]
            assert try_statement(session, "INSERT INTO trucks VALUES (102, NULL)") == "INSERT 0 1"
            later_rows = [(101, 101), (102, None)]
            assert try_statement(session, "TABLE trucks ORDER BY id") == rows + later_rows
            session.execute("REFRESH MATERIALIZED VIEW totals")
            assert try_statement(session, "TABLE totals") == [(102,)]
        finally:
            survivor.kill()


def test_missed_changes_of_sql_types_show_no_wrong_values(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TYPE status AS ENUM ('new', 'sent')")
    # The value and the type before, and the change.
    tables = {
        "orders": ("delivered", "text", "value TYPE status USING value::status"),
        "prices": ("1.5", "numeric", "value TYPE text"),
        "parcels": ("sent", "status", "id TYPE bigint"),
        "routes": ("north", "text", "value TYPE region USING value::region"),
        "trips": ("sent", "status", "value SET NOT NULL"),
    }
    for number, (name, (value, type_name, _)) in enumerate(tables.items()):
        session.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, value {type_name})")
        session.execute(f"INSERT INTO {name} VALUES ({number}, '{value}')")
    session.execute("ALTER TYPE status RENAME VALUE 'sent' TO 'delivered'")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("CREATE TYPE region AS ENUM ('north')")
    for name, (_, _, change) in tables.items():
        session.execute(f"ALTER TABLE {name} ALTER {change}")
    session.execute("INSERT INTO prices VALUES (9, 'on request')")
    with start_recovery(cluster, command) as survivor:
        try:
            session = connect_to_new_gateway(cluster)
            adopt_tablets(cluster)
            query = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'recovered%'"
            wait_until(lambda: session.execute(query).rowcount == 4, timeout=60)
            session.execute("DROP TABLE orders, prices, parcels, routes")
            wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
            rows = [
                row
                for (name,) in [*session.execute(query).fetchall(), ("trips",)]
                for row in session.execute(
                    f"SELECT id, value::text, pg_typeof(value)::text FROM {name}"
                )
            ]
            assert sorted(rows) == [
                (0, "delivered", "status"),
                (1, "1.5", "text"),
                (2, "delivered", "status"),
                (3, "north", "text"),
                (4, "delivered", "status"),
                (9, "on request", "text"),
            ]
        finally:
            survivor.kill()


def test_a_missed_truncation_of_a_partition_is_adopted(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE trips (day int PRIMARY KEY) PARTITION BY RANGE (day)")
    for day in (0, 10, 20):
        session.execute(
            f"CREATE TABLE trips_{day} PARTITION OF trips FOR VALUES FROM ({day}) TO ({day + 10})"
        )
    session.execute("INSERT INTO trips VALUES (1), (11), (21)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("TRUNCATE trips_0")
    session.execute("TRUNCATE trips_20")
    session.execute("INSERT INTO trips VALUES (2), (12)")
    with recover_masters(cluster, command) as session:
        session.execute("INSERT INTO trips VALUES (3), (13), (23)")
        days = [day for (day,) in session.execute("TABLE trips ORDER BY day")]
        assert days == [2, 3, 11, 12, 13, 23]


def test_missed_partitions_lose_no_rows(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    names = ["added", "first", "truncated", "rewritten", "retyped"]

    def add_partition(name, day):
        session.execute(
            f"CREATE TABLE {name}_{day} PARTITION OF {name} FOR VALUES FROM ({day}) TO ({day + 10})"
        )
        session.execute(f"INSERT INTO {name} VALUES ({day}, 1)")

    cluster.stop_nodes("master-0")
    for name in names:
        session.execute(
            f"CREATE TABLE {name} (day int PRIMARY KEY, size int) PARTITION BY RANGE (day)"
        )
        if name != "first":
            add_partition(name, 10)
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    for name in names:
        for day in (0, 20, 30):
            add_partition(name, day)
        session.execute(f"DROP TABLE {name}_30")
    session.execute("TRUNCATE truncated_10")
    session.execute("ALTER TABLE rewritten ALTER size SET NOT NULL")
    session.execute("ALTER TABLE retyped ALTER size TYPE bigint")
    with start_recovery(cluster, command) as survivor:
        try:
            session = connect_to_new_gateway(cluster)
            adopt_tablets(cluster)
            query = "SELECT relname FROM pg_class WHERE relname ~ '^recovered_[0-9]+$'"
            ((recovered_name,),) = wait_until(lambda: session.execute(query).fetchall())
            for name, days in {
                "added": [0, 10, 20],
                "first": [0, 20],
                "truncated": [0, 20],
                "rewritten": [0, 10, 20],
                recovered_name: [0, 10, 20],
            }.items():
                scan, rows = f"TABLE {name} ORDER BY day", [(day, 1) for day in days]
                wait_until(lambda scan=scan, rows=rows: try_statement(session, scan) == rows, 60)
                session.execute(f"INSERT INTO {name} VALUES (21, 1)")
        finally:
            survivor.kill()


@pytest.mark.parametrize(
    ("statement", "rows"),
    [("TRUNCATE totals", []), ("ALTER TABLE totals ALTER total SET NOT NULL", [(1, 5)])],
)
def test_a_resend_has_no_effect_after_a_missed_replacement(create_cluster, statement, rows):
    cluster = create_cluster(tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE totals (id int PRIMARY KEY, total int) WITH (tablets = 1)")
    send_increment(cluster)
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute(statement)
    with recover_masters(cluster, command) as session:
        assert session.execute("TABLE totals").fetchall() == rows
        with pytest.raises(nyala.WriteError, match="OUTCOME_UNKNOWN"):
            send_increment(cluster)
        assert session.execute("TABLE totals").fetchall() == rows
        session.execute("INSERT INTO totals VALUES (2, 1)")
        cluster.run_command("recover", "--accept-resends")
        send_increment(cluster, key=3, client_id=8)
        assert session.execute("TABLE totals ORDER BY id").fetchall() == [*rows, (2, 1), (3, 5)]


ADD_TRIPS_PARTITION = "CREATE TABLE trips_0 PARTITION OF trips FOR VALUES FROM (0) TO (100)"


@contextmanager
def recover_without_server_of_missed_partition(create_cluster):
    """Yields the cluster and a session. tserver-2 is down, and has some of the 100 trips."""
    cluster = create_cluster(memory_limit="256MiB")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute(
        "CREATE TABLE trips (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day) "
        "WITH (tablets = 6, replication_factor = 1)"
    )
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute(ADD_TRIPS_PARTITION)
    session.execute("INSERT INTO trips SELECT day, day FROM generate_series(0, 99) day")
    cluster.stop_nodes("tserver-2")
    with start_recovery(cluster, command) as survivor:
        try:
            yield cluster, connect_to_new_gateway(cluster)
        finally:
            survivor.kill()


def test_no_partition_replaces_a_missed_one_whose_server_is_down(create_cluster):
    with recover_without_server_of_missed_partition(create_cluster) as (cluster, session):
        for statement in (ADD_TRIPS_PARTITION, "ALTER TABLE trips ALTER id TYPE bigint"):
            with pytest.raises(psycopg.Error, match="may have a range that the recovery"):
                session.execute(statement)
        cluster.start_nodes("tserver-2", wait=False)
        adopt_tablets(cluster)
        wait_until(lambda: try_statement(session, "SELECT count(*) FROM trips") == [(100,)], 60)
        session.execute("CREATE TABLE trips_1 PARTITION OF trips FOR VALUES FROM (100) TO (200)")


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE trips RENAME TO rides; ALTER TABLE rides ALTER id TYPE bigint",
        "TRUNCATE trips",
        "ALTER TABLE trips ADD size int",
    ],
    ids=["renamed_rewrite", "truncation", "added_column"],
)
def test_a_table_is_changed_only_with_its_missed_partition(create_cluster, statement):
    with recover_without_server_of_missed_partition(create_cluster) as (cluster, session):
        with pytest.raises(psycopg.Error, match="may have a range that the recovery"):
            session.execute(statement)
        cluster.start_nodes("tserver-2", wait=False)
        adopt_tablets(cluster)
        wait_until(lambda: try_statement(session, "SELECT count(*) FROM trips") == [(100,)], 60)


def test_no_scan_omits_a_missed_partition_whose_server_is_down(create_cluster):
    with recover_without_server_of_missed_partition(create_cluster) as (_, session):
        with pytest.raises(psycopg.Error, match="may have a range that the recovery"):
            session.execute("SELECT count(*) FROM trips")
        session.execute("DROP TABLE trips")


def test_a_resend_has_no_effect_after_a_missed_range_and_its_drop(create_cluster):
    add_range = "SELECT nyala.add_range_partition('totals', 0, 10)"
    cluster = create_cluster(tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE totals (id int PRIMARY KEY, total int) PARTITION BY RANGE (id)")
    session.execute("SELECT nyala.add_range_partition('totals', 10, 20)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute(add_range)
    send_increment(cluster)
    session.execute("SELECT nyala.drop_range_partition('totals', 0, 10)")
    with recover_masters(cluster, command) as session:
        session.execute(add_range)
        with pytest.raises(nyala.WriteError, match="OUTCOME_UNKNOWN"):
            send_increment(cluster)
        send_increment(cluster, key=10, client_id=8)
        cluster.run_command("recover", "--accept-resends")
        send_increment(cluster, key=3, client_id=9)
        assert session.execute("TABLE totals ORDER BY id").fetchall() == [(3, 5), (10, 5)]
