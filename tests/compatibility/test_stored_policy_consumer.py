"""A consumer of release 0.5.0 continues, although it has not retained its policy's table."""

import shutil
import tarfile
import time

from compatibility.stored_policy_consumer import (
    CLUSTER_OPTIONS,
    FIXTURE_PATH,
    NODE_NAMES,
    OPEN_BATCH,
    wait_for_lost_members,
)
from faults.preload import CLOCK_OFFSET_SOURCE, preload_library
from sql.statements import try_statement


def test_a_consumer_under_a_policy_continues(network_namespace, create_cluster):
    cluster = create_cluster(**CLUSTER_OPTIONS)
    cluster.stop_cluster()
    for name in NODE_NAMES:
        shutil.rmtree(cluster.directory / name)
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(cluster.directory, filter="data")
    # The clocks continue at the fixture's time, so that the consumer has not expired.
    offset_seconds = (cluster.directory / "time").stat().st_mtime - time.time()
    definition = f"#define OFFSET_MS ({round(offset_seconds * 1000)}L)"
    with preload_library(cluster, definition + CLOCK_OFFSET_SOURCE):
        cluster.start_cluster()
    owner, reader = cluster.open_connection(), cluster.open_connection()
    reader.execute("SET ROLE analyst")

    def consume_batch():
        since, until = reader.execute(OPEN_BATCH).fetchone()
        changes = f"nyala.read_changes(NULL::notes, {since}, {until})"
        rows = try_statement(reader, f"SELECT change, (data).id FROM {changes} ORDER BY 2")
        reader.execute(f"SELECT nyala.acknowledge_change_batch('notes', 'sink', {until})")
        return rows

    wait_for_lost_members(owner, reader.execute(OPEN_BATCH).fetchone()[1])
    assert consume_batch() == [("upsert", 2)]
    owner.execute("INSERT INTO notes VALUES (4, 1)")
    assert consume_batch() == [("upsert", 4)]
    owner.execute("INSERT INTO members VALUES (2)")
    assert consume_batch() == [("upsert", 3)]
