"""Concurrent writers of large rows keep the tablet servers within their memory limit."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from faults.memory import assert_nodes_within

LIMIT_MIB = 256
WRITER_COUNT = 8
TIMEOUT_SECONDS = 240


def upsert_random_values(cluster, key_count, write_count, value_bytes):
    """Returns the keys that have a value."""

    def run_writer(seed):
        table = nyala.connect(cluster.directory, timeout_seconds=TIMEOUT_SECONDS).open_table(
            "files"
        )
        keys = random.Random(seed).choices(range(key_count), k=write_count // WRITER_COUNT)
        for key in keys:
            table.upsert({"id": [key], "body": [os.urandom(value_bytes)]})
        return keys

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        return set().union(*pool.map(run_writer, range(WRITER_COUNT)))


@pytest.mark.parametrize(
    ("key_count", "write_count", "value_bytes"), [(5000, 480, 1_000_000), (12, 56, 8_000_000)]
)
def test_rows_of_many_tablets_grow_at_once(create_cluster, key_count, write_count, value_bytes):
    cluster = create_cluster(tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE files (id bigint PRIMARY KEY, body bytea) WITH (tablets = 16)")
    session.execute(f"INSERT INTO files SELECT generate_series(0, {key_count})")
    keys = upsert_random_values(cluster, key_count, write_count, value_bytes)
    rows = session.execute("SELECT id, length(body) FROM files WHERE body IS NOT NULL").fetchall()
    assert dict(rows) == dict.fromkeys(keys, value_bytes)
    assert_nodes_within(cluster, LIMIT_MIB)


def test_followers_share_the_leaders_copy_of_a_large_row(create_cluster):
    cluster = create_cluster(tservers=5, masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    cluster.open_connection().execute(
        "CREATE TABLE scans (id bigint PRIMARY KEY, front bytea, back bytea) "
        "WITH (tablets = 1, replication_factor = 5)"
    )
    table = nyala.connect(cluster.directory, timeout_seconds=TIMEOUT_SECONDS).open_table("scans")
    sides = {name: [os.urandom(16_500_000)] for name in ("front", "back")}
    table.upsert({"id": [1], **sides})
    # The request, the entry and the WAL's batch take 32 MiB each.
    assert_nodes_within(cluster, 176, *cluster.list_node_names("tserver"))
    cluster.run_command("check", "scans")
