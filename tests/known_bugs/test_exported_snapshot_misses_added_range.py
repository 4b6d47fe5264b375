"""An exported snapshot lacks rows that were acknowledged earlier, so a parallel pg_dump omits them.

journal/bug-exported-snapshot-misses-added-range.md has the cause.
"""

import subprocess

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

ROW_COUNT = 200


def add_range(session, day):
    session.execute(f"SELECT nyala.add_range_partition('events', '{day}', '{day + 1}')")


def count_dumped_rows(cluster):
    """Returns None if pg_dump fails."""
    output_directory = cluster.scratch_directory / "dump"
    command = [
        "pg_dump",
        "--jobs=2",
        "--format=directory",
        "--compress=0",
        "--data-only",
        "--table=events",
    ]
    if (
        subprocess.run(
            [*command, "--file", output_directory, cluster.get_dsn("gateway-1")]
        ).returncode
        != 0
    ):
        return None
    return sum(path.read_text().count("\t") for path in output_directory.glob("[0-9]*.dat"))


def count_rows_in_exported_snapshot(exporter, importer):
    """Returns None if either session refuses with a serialization failure."""
    try:
        for session in (exporter, importer):
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (snapshot_id,) = exporter.execute("SELECT pg_export_snapshot()").fetchone()
        importer.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
        return importer.execute("SELECT count(*) FROM events WHERE day = 2").fetchone()[0]
    except psycopg.errors.SerializationFailure:
        return None
    finally:
        for session in (exporter, importer):
            session.execute("ROLLBACK")


@deterministic_bug
def test_exported_snapshot_misses_added_range(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", tservers=6, masters=1, gateways=2, memory_limit="256MiB"
    )
    writer, importer = cluster.open_connection(), cluster.open_connection()
    exporter = cluster.open_connection("gateway-1")
    writer.execute(
        "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day))"
        " PARTITION BY RANGE (day) WITH (tablets = 1)"
    )
    add_range(writer, 1)
    writer.execute("INSERT INTO events SELECT generate_series(1, %s::int), 1", [ROW_COUNT])
    dumped_row_count = count_dumped_rows(cluster)
    omitted_row_count = 0 if dumped_row_count is None else ROW_COUNT - dumped_row_count

    exporter.execute("SELECT count(*) FROM events")  # Loads the routes of the first range.
    add_range(writer, 2)
    stale_snapshot_count = 0
    for row_count in range(1, ROW_COUNT + 1):
        writer.execute("INSERT INTO events VALUES (%s, 2)", [row_count])
        stale_snapshot_count += count_rows_in_exported_snapshot(exporter, importer) not in (
            row_count,
            None,
        )
    assert_equal(
        {"omitted_row_count": 0, "stale_snapshot_count": 0},
        {"omitted_row_count": omitted_row_count, "stale_snapshot_count": stale_snapshot_count},
    )
