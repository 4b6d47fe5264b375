"""A running gateway does not notice that its masters now belong to another cluster.

journal/bug-gateway-follows-another-cluster.md has the cause.
"""

import shutil
import time
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

MASTERS = [f"master-{index}" for index in range(3)]
TABLET_SERVERS = [f"tserver-{index}" for index in range(3)]


def count_overwritten_rows(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id bigserial PRIMARY KEY, item text)")
    session.execute("INSERT INTO orders (item) SELECT 'first' FROM generate_series(1, 1000)")
    cluster.stop_nodes(*MASTERS)
    unmounted_names = MASTERS
    for name in unmounted_names:
        (cluster.directory / name).rename(cluster.scratch_directory / name)
    cluster.start_nodes(*MASTERS, wait=False)
    time.sleep(4)
    with suppress(psycopg.Error):  # A refusal is right.
        session.execute("SET statement_timeout = '10s'")
        session.execute(
            "INSERT INTO orders (item) SELECT 'second' FROM generate_series(1, 10) "
            "ON CONFLICT (id) DO UPDATE SET item = excluded.item"
        )
    cluster.stop_nodes(*MASTERS, "gateway-0")
    for name in unmounted_names:
        shutil.rmtree(cluster.directory / name)
        (cluster.scratch_directory / name).rename(cluster.directory / name)
    cluster.run_command("cluster", "start")
    return (
        1000
        - cluster.open_connection()
        .execute("SELECT count(*) FROM orders WHERE item = 'first'")
        .fetchone()[0]
    )


def list_rows_of_other_table(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    for name in ("visitors", "salaries"):
        session.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, origin text)")
        session.execute(f"INSERT INTO {name} VALUES (1, '{name}')")
    for index in range(5):
        session.execute(f"CREATE ROLE analyst_{index}")
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    cluster.stop_nodes(*MASTERS, *TABLET_SERVERS, *([]))
    for name in MASTERS + TABLET_SERVERS:
        shutil.rmtree(cluster.directory / name)
    cluster.run_command("cluster", "start")
    cluster.run_command("restore", backup_directory)
    time.sleep(7)
    try:
        return (
            cluster.open_connection()
            .execute("SELECT * FROM visitors WHERE origin <> 'visitors'")
            .fetchall()
        )
    except psycopg.Error as error:  # A refusal is right.
        print(error)
        return []


@timing_dependent_bug
def test_gateway_follows_another_cluster(create_cluster):
    assert_equal(
        {"overwritten_row_count": 0, "rows_of_other_table": []},
        {
            "overwritten_row_count": count_overwritten_rows(create_cluster),
            "rows_of_other_table": list_rows_of_other_table(create_cluster),
        },
    )
