"""One statement that adds 5,000 ranges to a wide table makes the DDL log unreadable for good.

journal/bug-oversized-ddl-entry-stops-gateways.md has the cause.
"""

from contextlib import suppress
from subprocess import TimeoutExpired

import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

COLUMN_COUNT = 998
RANGE_COUNT = 5000
RANGES_PER_STATEMENT = RANGE_COUNT
START_TIMEOUT_SECONDS = 45


def count_ranges(cluster):
    with suppress(psycopg.Error):
        return (
            cluster.open_connection()
            .execute("SELECT count(*) FROM nyala.list_range_partitions('readings')")
            .fetchone()
        )


@timing_dependent_bug
def test_oversized_ddl_entry_stops_gateways(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit="4GiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY)")
    session.execute("INSERT INTO trucks VALUES (1)")
    columns = ", ".join(
        f"temperature_of_the_refrigerated_trailer_sensor_{index} real"
        for index in range(COLUMN_COUNT)
    )
    session.execute(
        f"CREATE TABLE readings (id int, hour int, {columns}, PRIMARY KEY (id, hour)) "
        "PARTITION BY RANGE (hour) WITH (tablets = 1)"
    )
    acknowledged_count = 0
    try:
        while acknowledged_count < RANGE_COUNT:
            session.execute(
                "SELECT nyala.add_range_partition('readings', g - 1, g)"
                " FROM generate_series(%s::int, %s) g",
                [acknowledged_count + 1, acknowledged_count + RANGES_PER_STATEMENT],
            )
            acknowledged_count += RANGES_PER_STATEMENT
    except psycopg.Error as error:
        print(f"add_range_partition: {error.sqlstate} {error.diag.message_primary}")
    range_count = poll_until(lambda: count_ranges(cluster), timeout=10)

    cluster.stop_nodes("gateway-0", "master-0", "tserver-0")
    with suppress(TimeoutExpired):
        cluster.run_command("cluster", "start", check=False, timeout=START_TIMEOUT_SECONDS)
    try:
        rows = cluster.open_connection().execute("SELECT * FROM trucks").fetchall()
    except psycopg.Error as error:
        rows = str(error)[-60:]
    assert_equal(
        {"ranges": (acknowledged_count,), "trucks": [(1,)]}, {"ranges": range_count, "trucks": rows}
    )
