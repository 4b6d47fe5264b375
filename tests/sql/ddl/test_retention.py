"""The table options range_interval, retention and retention_column."""

import itertools
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cluster_control import poll_until, wait_until
from faults.preload import restart_with_clock_offset
from process.interchange.table_helpers import create_table, make_table_name
from sql.statements import try_statement

DAY_MILLISECONDS = 86_400_000
BY_TIME = "PARTITION BY RANGE (at) WITH (tablets = 1, {})"


def list_ranges(session, table):
    session.execute("SET TimeZone = 'UTC'")
    query = "SELECT lower::timestamptz, upper::timestamptz FROM nyala.list_range_partitions(%s)"
    return session.execute(query, [table]).fetchall()


def read_ids(session, table):
    """Repeats a query that DDL of another gateway has aborted."""
    while (rows := try_statement(session, f"SELECT id FROM {table} ORDER BY id")) == "40001":
        pass
    return [row[0] for row in rows]


def add_day(session, table, day_offset):
    """Adds a range with one row, whose ID is the offset."""
    day = f"current_date + {day_offset}"
    session.execute(f"SELECT nyala.add_range_partition('{table}', {day}, {day} + 1)")
    session.execute(f"INSERT INTO {table} VALUES ({day_offset}, {day})")


@pytest.mark.parametrize(
    ("column_type", "interval", "unit"),
    [
        ("timestamptz", "1 hour", "hour"),
        ("date", "1 week", "week"),
        ("timestamp", "3 months", "quarter"),
    ],
)
def test_a_new_table_has_aligned_ranges_around_now(connection, column_type, interval, unit):
    start_time = datetime.now(UTC)
    options = BY_TIME.format(f"range_interval = '{interval}'")
    table = create_table(connection, f"id int, at {column_type}", options)
    ranges = list_ranges(connection, table)[:4]
    assert ranges[1][0] <= datetime.now(UTC) and start_time < ranges[1][1] and len(ranges) == 4
    assert all(first[1] == second[0] for first, second in itertools.pairwise(ranges))
    for lower, upper in ranges:
        query = "SELECT date_trunc(%s, %s), %s + %s::interval"
        assert connection.execute(query, [unit, lower, lower, interval]).fetchone() == (
            lower,
            upper,
        )
    connection.execute(f"DROP TABLE {table}")


def test_ranges_are_added_around_existing_ones_and_dropped(connection):
    connection.execute("SET TimeZone = 'UTC'")
    table = create_table(connection, "id int, at timestamptz", "PARTITION BY RANGE (at)")
    for day_offset in (-9, -4):
        add_day(connection, table, day_offset)
    [start] = list_ranges(connection, table)[0][:1]
    connection.execute(f"ALTER TABLE {table} SET (range_interval = '1 day', retention = '6 days')")
    wait_until(lambda: read_ids(connection, table) == [-4])
    ranges = list_ranges(connection, table)[:7]
    days = [start + timedelta(days=offset) for offset in range(5, 13)]
    assert ranges == list(itertools.pairwise(days))

    connection.execute(f"ALTER TABLE {table} RESET (retention), SET (range_interval = '1 month')")
    wait_until(lambda: list_ranges(connection, table)[-1][1] > days[-1] + timedelta(days=45))
    ranges = list_ranges(connection, table)
    assert tuple(days[:2]) in ranges
    assert all(first[1] == second[0] for first, second in itertools.pairwise(ranges))
    connection.execute(f"DROP TABLE {table}")


def test_rows_expire_by_a_column_whatever_the_policies(cluster, connection, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY, at timestamptz")
    connection.execute(f"""
        INSERT INTO {table} SELECT id, now() - id * interval '1 day'
            FROM generate_series(363, 368) id;
        INSERT INTO {table} VALUES (1, NULL), (2, 'infinity'), (3, '-infinity')""")
    connection.execute(f"DELETE FROM {table} WHERE id IN (365, 366)")
    connection.execute(f"CREATE ROLE {table}_owner; ALTER TABLE {table} OWNER TO {table}_owner")
    connection.execute(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
    connection.execute(f"ALTER TABLE {table} SET (retention = '1 year', retention_column = at)")
    wait_until(lambda: read_ids(connection, table) == [1, 2, 363, 364])
    for change in ["RENAME at TO other", "DROP at", "ALTER at TYPE text"]:
        assert try_statement(connection, f"ALTER TABLE {table} {change}") == "22023"

    copy = make_table_name()
    cluster.run_command("backup", tmp_path, table)
    assert "retention = '1 year'" in cluster.run_command("restore", tmp_path, "--as", copy).stderr
    connection.execute(f"ALTER TABLE {table} RESET (retention, retention_column), DROP at")
    query = "SELECT reloptions::text FROM pg_class WHERE relname IN (%s, %s)"
    assert "retention" not in str(connection.execute(query, [table, copy]).fetchall())


@pytest.mark.parametrize(
    "clauses",
    [
        "WITH (retention = '1 day')",
        "WITH (range_interval = '1 day')",
        "WITH (retention = '1 day', retention_column = id)",
        "WITH (retention = '1 day', retention_column = absent)",
        "PARTITION BY RANGE (id) WITH (retention = '1 day')",
        *(BY_TIME.format(f"retention = {value}") for value in (90, "'-1 day'", "'infinity'")),
        *(BY_TIME.format(f"range_interval = '{value}'") for value in ("0 s", "36 h", "1 mon 1 d")),
    ],
)
def test_invalid_options_are_rejected(connection, clauses):
    assert (
        try_statement(connection, f"CREATE TABLE rejected (id int, at date) {clauses}") == "22023"
    )


def test_a_minority_of_wrong_clocks_deletes_nothing(create_cluster):
    cluster = create_cluster(masters=1, tservers=3, gateways=2)
    # Compared with these two, the gateways, the master and the third server are 30 days ahead.
    for name in ("tserver-0", "tserver-1"):
        restart_with_clock_offset(cluster, name, -30 * DAY_MILLISECONDS)
    # This discards their earlier reports.
    cluster.restart_nodes("master-0")
    session = cluster.open_connection()
    today = f"'{datetime.now(UTC).date()}'::date"
    session.execute("""
        CREATE TABLE events (id int, at date) PARTITION BY RANGE (at) WITH (tablets = 1);
        CREATE TABLE shipments (id int PRIMARY KEY, at date)""")
    for day_offset in (-50, -20):
        day = f"{today} + {day_offset}"
        session.execute(f"SELECT nyala.add_range_partition('events', {day}, {day} + 1)")
        for table in ("events", "shipments"):
            session.execute(f"INSERT INTO {table} VALUES ({day_offset}, {day})")

    seconds = itertools.count()

    def has_expired(day_offset):
        """A change of the options starts a pass."""
        retention = f"retention = '10 days {next(seconds)} s'"
        try_statement(session, f"ALTER TABLE events SET ({retention})")
        try_statement(session, f"ALTER TABLE shipments SET ({retention}, retention_column = at)")
        return poll_until(lambda: all(day_offset not in ids for ids in read_tables()), timeout=5)

    def read_tables():
        return [read_ids(session, table) for table in ("events", "shipments")]

    # One pass removes all that it takes for expired.
    wait_until(lambda: has_expired(-50))
    assert read_tables() == [[-20], [-20]]

    # With a majority, the time has passed.
    cluster.restart_nodes("tserver-1")
    wait_until(lambda: has_expired(-20))
    logs = [
        Path(cluster.get_node(name)["log_path"]).read_text() for name in ("gateway-0", "gateway-1")
    ]
    assert "dropping the ranges" in "".join(logs)


def test_snapshot_setting_accepts_a_time(connection):
    table = create_table(connection, "id int")
    connection.execute(f"INSERT INTO {table} VALUES (1)")
    [timestamp] = connection.execute("SHOW nyala.last_commit_timestamp").fetchone()
    connection.execute("SELECT pg_sleep(0.001)")
    connection.execute(f"DELETE FROM {table}")
    time = datetime(1970, 1, 1, 5, 30) + timedelta(microseconds=int(timestamp) >> 10)
    connection.execute(f"SET TimeZone = 'Asia/Kolkata'; SET nyala.snapshot_timestamp = '{time}'")
    connection.execute("SET TimeZone = 'UTC'")
    assert read_ids(connection, table) == [1]
    assert connection.execute("SHOW nyala.snapshot_timestamp").fetchone() == (
        str(int(timestamp) | 1023),
    )
    for text in ("infinity", "1960-01-01", "noon"):
        assert try_statement(connection, f"SET nyala.snapshot_timestamp = '{text}'") == "22023"
