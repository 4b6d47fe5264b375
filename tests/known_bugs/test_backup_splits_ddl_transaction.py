"""A backup can contain a transaction's writes without its DDL, or its DDL without its writes. No
fault is needed.

journal/bug-backup-splits-ddl-transaction.md has the cause.
"""

import base64
import itertools
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet
from known_bugs.marks import assert_equal, timing_dependent_bug


def restore_first_split_backup(source, target, make_statements, find_parts, undo_statements):
    """Commits one transaction during each backup. Restores the first backup with only a
    part of it, or else the last."""
    session = source.open_connection()
    directory = source.scratch_directory / "backup"
    commit_delay = 0.05
    deadline = time.monotonic() + (50)
    for number in itertools.count(1):
        shutil.rmtree(directory, ignore_errors=True)
        session.execute(f"BEGIN; {make_statements(number)}")
        backup = ThreadPoolExecutor().submit(source.run_command, "backup", directory)
        time.sleep(commit_delay)
        session.execute("COMMIT")
        backup.result()
        has_ddl, has_writes = find_parts(
            number, directory, json.loads((directory / "MANIFEST").read_bytes()[16:])
        )
        if has_ddl != has_writes or time.monotonic() > deadline:
            break
        commit_delay *= 1.05 if has_ddl else 0.95  # Converges on the time of the snapshot.
        session.execute(undo_statements)
    print(f"backup_count={number} {has_ddl=} {has_writes=}")
    target.run_command("restore", directory)
    return target.open_connection()


def find_archive_parts(number, directory, manifest):
    row_counts = {
        table["definition"]["name"]: int(table.get("row_count", 0)) for table in manifest["tables"]
    }
    return "archive" in row_counts, row_counts["orders"] == 0


def count_lost_rows(create_cluster):
    source = create_cluster()
    target = create_cluster(masters=1, tservers=1)
    source.open_connection().execute(
        "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"
    )
    session = restore_first_split_backup(
        source,
        target,
        lambda _: (
            "CREATE TABLE archive (id int PRIMARY KEY); INSERT INTO archive SELECT *"
            " FROM orders; DELETE FROM orders"
        ),
        find_archive_parts,
        "INSERT INTO orders VALUES (1); DROP TABLE archive",
    )
    names = session.execute(
        "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
    ).fetchall()
    return 1 - sum(
        session.execute(f"SELECT count(*) FROM {name}").fetchone()[0] for (name,) in names
    )


def find_migration_parts(number, directory, manifest):
    statements = b"".join(
        base64.b64decode(entry.get("sql_payload", "")) for entry in manifest["ddl_log"]
    )
    return (
        int(re.findall(rb"SELECT (\d+) AS version", statements)[-1]) == number,
        pyarrow.parquet.read_table(directory / "table-1.parquet")["version"][0].as_py() == number,
    )


def measure_version_difference(create_cluster):
    source = create_cluster()
    target = create_cluster(masters=1, tservers=1)
    source.open_connection().execute(
        "CREATE TABLE migration (id int PRIMARY KEY, version int); "
        "INSERT INTO migration VALUES (1, 0); CREATE VIEW report AS SELECT 0 AS version"
    )
    session = restore_first_split_backup(
        source,
        target,
        lambda number: (
            f"UPDATE migration SET version = {number}; CREATE OR REPLACE VIEW report AS"
            f" SELECT {number} AS version"
        ),
        find_migration_parts,
        "",
    )
    return session.execute(
        "SELECT report.version - migration.version FROM migration, report"
    ).fetchone()[0]


@timing_dependent_bug
def test_backup_splits_ddl_transaction(create_cluster):
    assert_equal(
        {"lost_row_count": 0, "version_difference": 0},
        {
            "lost_row_count": count_lost_rows(create_cluster),
            "version_difference": measure_version_difference(create_cluster),
        },
    )
