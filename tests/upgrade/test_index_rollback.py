"""Index lookups agree with a model through a rollback, a finalization, a split and restarts."""

import operator
import os
import random
import re
import struct

import pytest
from cluster_control import BUILD_DIRECTORY, fetch_page, wait_until
from upgrade.test_rolling_upgrade import (
    PREVIOUS_BUILD_DIRECTORY,
    previous_cluster,  # noqa: F401
    run_program,
)

pytestmark = pytest.mark.skipif(
    "NYALA_PREVIOUS_BUILD" not in os.environ, reason="run `make upgrade-test`"
)
CODE_COUNT = 20_011
INSERTED_ROW_COUNT = 60_000
FOOTER = struct.Struct("<QIIIIQ")


class IndexedTable:
    """A table and its model. A code has a few rows, in different blocks."""

    def __init__(self, cluster):
        self.cluster, self.random = cluster, random.Random(1)
        self.rows, self.next_id = {}, 0
        self.connection = cluster.open_connection()
        self.connection.execute(
            "CREATE TABLE parcels (id int PRIMARY KEY, code int, weight int) WITH (tablets = 1)"
        )
        self.connection.execute("CREATE INDEX codes ON parcels (code)")

    def rebuild_index(self):
        """Makes the running programs write base runs."""
        self.connection.execute("DROP INDEX codes")
        build_counts = fetch_index_build_counts(self.cluster)
        self.connection.execute("CREATE INDEX codes ON parcels (code)")
        wait_until(
            lambda: all(map(operator.gt, fetch_index_build_counts(self.cluster), build_counts))
        )

    def restart_cluster(self, build_directory):
        self.cluster.stop_cluster()
        run_program(build_directory, "cluster", "start", "--dir", self.cluster.directory)
        self.connection = self.cluster.open_connection()

    def insert_rows(self):
        ids = range(self.next_id, self.next_id + INSERTED_ROW_COUNT)
        self.next_id = ids.stop
        self.connection.execute(
            f"INSERT INTO parcels SELECT id, id % {CODE_COUNT}, 0 "
            f"FROM generate_series({ids[0]}, {ids[-1]}) id"
        )
        self.rows |= {key: (key % CODE_COUNT, 0) for key in ids}

    def change_rows(self, codes):
        """Changes rows of `codes`, and inserts their deleted rows again."""
        keys = [key for code in codes for key in range(code, self.next_id, CODE_COUNT)]
        for key in self.random.sample(keys, 12):
            code = self.random.choice([key % CODE_COUNT, *codes[:2], None])
            if key in self.rows and self.random.random() < 0.4:
                self.connection.execute("DELETE FROM parcels WHERE id = %s", [key])
                del self.rows[key]
                continue
            self.rows[key] = code, self.random.randrange(2)
            self.connection.execute(
                "INSERT INTO parcels VALUES (%s, %s, %s) ON CONFLICT (id) "
                "DO UPDATE SET code = excluded.code, weight = excluded.weight",
                [key, *self.rows[key]],
            )

    def check_lookups(self):
        for _ in range(3):
            codes = self.random.sample(range(12), 6)
            with self.cluster.open_connection() as snapshot_connection:
                snapshot_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                snapshot_rows = dict(self.rows)
                check_codes(snapshot_connection, snapshot_rows, codes)
                self.change_rows(codes)
                check_codes(snapshot_connection, snapshot_rows, codes)
            check_codes(self.connection, self.rows, codes)


def check_codes(connection, rows, codes):
    matches = sorted((key, *row) for key, row in rows.items() if row[0] in codes)
    for selected_codes in [*([code] for code in codes), codes * 2]:
        expected = [row for row in matches if row[1] in selected_codes]
        source = f"FROM parcels WHERE code IN ({', '.join(map(str, selected_codes))})"
        assert sorted(connection.execute(f"SELECT * {source}")) == expected
        top_rows = connection.execute(f"SELECT * {source} ORDER BY weight, id LIMIT 3").fetchall()
        assert top_rows == sorted(expected, key=lambda row: row[2])[:3]
        totals = connection.execute(f"SELECT count(*), coalesce(sum(id + weight), 0) {source}")
        assert totals.fetchone() == (len(expected), sum(row[0] + row[2] for row in expected))


def fetch_index_build_counts(cluster):
    password = cluster.get_status()["http_password"]
    pages = [
        fetch_page(cluster.get_node(name)["http_address"], "/metrics", password)[1]
        for name in cluster.list_node_names("tserver")
    ]
    return [int(re.search(r"\nnyala_storage_index_builds_total (\d+)", page)[1]) for page in pages]


def list_format_versions(cluster):
    versions = set()
    for path in cluster.directory.glob("tserver-*/**/*"):
        if path.is_file() and path.stat().st_size >= FOOTER.size:
            with path.open("rb") as file:
                file.seek(-FOOTER.size, os.SEEK_END)
                footer = file.read()
            if b"NYALATAB" in footer:
                versions.add(FOOTER.unpack(footer)[3])
    return versions


def test_lookups_survive_a_rollback_and_a_finalization(previous_cluster):  # noqa: F811
    cluster = previous_cluster
    table = IndexedTable(cluster)
    for build_directory in [BUILD_DIRECTORY, PREVIOUS_BUILD_DIRECTORY, BUILD_DIRECTORY]:
        table.insert_rows()
        table.rebuild_index()
        table.check_lookups()
        table.restart_cluster(build_directory)
        table.check_lookups()
    cluster.stop_cluster()
    assert list_format_versions(cluster) == {5}
    table.restart_cluster(BUILD_DIRECTORY)
    cluster.run_command("upgrade", "finalize")
    table.restart_cluster(BUILD_DIRECTORY)
    table.rebuild_index()
    table.check_lookups()
    table.insert_rows()
    table.check_lookups()
    cluster.stop_cluster()
    assert 6 in list_format_versions(cluster)
    table.restart_cluster(BUILD_DIRECTORY)
    table.check_lookups()
    cluster.run_command("split", "parcels", "2")
    for _ in range(5):
        table.check_lookups()
    table.restart_cluster(BUILD_DIRECTORY)
    table.check_lookups()
    cluster.run_command("check")
