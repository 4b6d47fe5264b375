"""The task pages of the manual work as printed, under writes and faults."""

import contextlib
import itertools
import os
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from backup_files import parse_point
from cluster_control import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, fetch_page, wait_until
from object_server import BUCKET
from process.interchange.table_helpers import read_rows

BACKUP = f"s3://{BUCKET}/production"
INITIAL_ROW_COUNT = 2000


def read_code_blocks(page_name):
    text = (REPOSITORY_DIRECTORY / "docs/guide" / page_name).read_text()
    return [block.strip() for block in re.findall(r"```\w+\n(.*?)```", text, re.DOTALL)]


def start_shell(command, **variables):
    path = f"{BUILD_DIRECTORY / 'bin'}:{os.environ['PATH']}"
    environment = {**os.environ, "PATH": path, **{k: str(v) for k, v in variables.items()}}
    return subprocess.Popen(
        ["bash", "-c", f"exec {command}"], env=environment, stdout=subprocess.PIPE, text=True
    )


def run_shell(command, **variables):
    with start_shell(command, **variables) as process:
        output = process.stdout.read()
    assert process.returncode == 0
    return output


def format_rows(row_count):
    """Returns the rows that the test has written once the table has that many."""
    customer_ids = [key % 10 if key < INITIAL_ROW_COUNT else 0 for key in range(row_count)]
    return sorted(f"({key},{customer_id})" for key, customer_id in enumerate(customer_ids))


def wait_for_point(session, points):
    """Returns the first of `points` that has the current rows."""
    session.execute("TABLE shipments")
    [snapshot] = session.execute("SHOW nyala.last_snapshot_timestamp").fetchone()
    return next(point for point in points if point["snapshot"] > int(snapshot))


@contextlib.contextmanager
def insert_shipments(cluster):
    """Yields a list with the ID of each acknowledged row."""
    stop_event, ids = threading.Event(), []

    def insert_rows():
        with cluster.open_connection() as writer:
            keys = itertools.count(INITIAL_ROW_COUNT)
            for key in itertools.takewhile(lambda _: not stop_event.wait(0.01), keys):
                writer.execute("INSERT INTO shipments VALUES (%s, 0)", [key])
                ids.append(key)

    with ThreadPoolExecutor() as executor:
        insertion = executor.submit(insert_rows)
        try:
            yield ids
        finally:
            stop_event.set()
        insertion.result()


@pytest.mark.usefixtures("object_server")
def test_undoing_a_statement_and_the_loss_of_a_site(free_addresses, create_cluster, tmp_path):
    [backup_command, site_restore, new_backup] = read_code_blocks("loss-of-a-site.md")
    *_, table_restore, repair = read_code_blocks("undoing-a-statement.md")
    cluster = create_cluster(masters=1, tservers=3)
    session = cluster.open_connection()
    session.execute(f"""
        CREATE TABLE shipments (id int PRIMARY KEY, customer_id int) WITH (tablets = 3);
        INSERT INTO shipments SELECT i, i % 10 FROM generate_series(0, {INITIAL_ROW_COUNT - 1}) i
    """)
    (tmp_path / "password").write_text("secret\n")
    variables = {"D": cluster.directory, "BACKUP": BACKUP, "METRICS": free_addresses[1]}
    backup = start_shell(
        f"{backup_command} --interval 500ms", PASSWORD_FILE=tmp_path / "password", **variables
    )
    with backup, contextlib.ExitStack() as stack:
        stack.callback(backup.kill)
        points = map(parse_point, backup.stdout)
        with insert_shipments(cluster) as ids:
            next(points)
            assert (
                "nyala_backup_lag_seconds" in fetch_page(free_addresses[1], "/metrics", "secret")[1]
            )
            [time] = session.execute("SELECT now()::text").fetchone()
            session.execute("DELETE FROM shipments WHERE customer_id = 7")
            cluster.kill_nodes("tserver-1")
            wait_for_point(session, points)
            cluster.start_nodes("tserver-1")
            run_shell(table_restore, TIME=time, **variables)
            wait_until(
                lambda: session.execute("SELECT to_regclass('shipments_before')").fetchone()[0]
            )
            session.execute(repair)
            saved_point = wait_for_point(session, points)
        assert read_rows(session, "shipments") == format_rows(INITIAL_ROW_COUNT + len(ids))
    cluster.destroy_cluster()

    new_cluster = create_cluster(masters=1, tservers=1)
    output = run_shell(site_restore, NEW_D=new_cluster.directory, BACKUP=BACKUP)
    row_count = int(re.search(r"(\d+) rows", output)[1])
    assert row_count >= saved_point["row_count"]
    session = new_cluster.open_connection()
    wait_until(lambda: session.execute("SELECT to_regclass('shipments')").fetchone()[0])
    assert read_rows(session, "shipments") == format_rows(row_count)
    assert "1 tables in full" in run_shell(new_backup, NEW_D=new_cluster.directory, BACKUP=BACKUP)


def test_retention_and_undoing_a_statement_within_the_history_window(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    session = cluster.open_connection()
    session.execute(f"""
        CREATE TABLE shipments (id int PRIMARY KEY, customer_id int, delivered_at timestamptz);
        INSERT INTO shipments SELECT i, i % 10 FROM generate_series(0, {INITIAL_ROW_COUNT - 1}) i;
        INSERT INTO shipments SELECT -i, 0, now() - interval '2 years' - i * interval '1 s'
            FROM generate_series(1, 210000) i
    """)
    with insert_shipments(cluster) as ids:
        for statement in read_code_blocks("retention.md"):
            session.execute(statement)
        cluster.kill_nodes("tserver-1")
        session.execute("INSERT INTO events VALUES (1, now(), 'scanned')")
        wait_until(lambda: session.execute("SELECT min(id) FROM shipments").fetchone() == (0,))
        [time] = session.execute("SELECT now()::text").fetchone()
        session.execute("DELETE FROM shipments WHERE customer_id = 7")
        command = ["psql", "-v", "ON_ERROR_STOP=1", "-v", f"time={time}", cluster.get_dsn()]
        script = read_code_blocks("undoing-a-statement.md")[0]
        subprocess.run(command, input=script, text=True, check=True)
    rows = read_rows(session, "(SELECT id, customer_id FROM shipments)")
    assert rows == format_rows(INITIAL_ROW_COUNT + len(ids))
