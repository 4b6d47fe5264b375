"""A position belongs to one cluster, table and topic, and exists from a partition's first claim."""

import random

import pytest
from kafka_cluster import KafkaCluster

pytestmark = pytest.mark.slow

DELETE_POSITIONS = "DELETE FROM nyala_ingest_positions WHERE stream = 'nyala.$table'"


@pytest.mark.parametrize("is_added", [False, True])
def test_expiry_in_partition_without_messages_is_detected(cluster, create_stream, is_added):
    stream = create_stream(cluster, "(id int)", partition_count=2)
    stream.ingest_messages([{"id": 0}])
    if is_added:
        # A mock broker cannot add a partition, so this stores the state of a topic with one.
        stream.run_sql(f"{DELETE_POSITIONS} AND source_partition = '$table/1'")
        stream.run_sql(
            "UPDATE nyala_ingest_positions SET source_offset = 1 WHERE source_partition = '$table'"
        )
    for index in range(1, 9):
        stream.send_messages([(random.randbytes(1 << 20), {"id": index})], partition=1)
    assert "messages may be lost" in stream.start_ingest().wait_for_failure()
    assert stream.list_rows() == [(0,)]


def test_deleted_positions_replay_idle_topic(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    process = stream.start_ingest()
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    stream.run_sql(DELETE_POSITIONS)
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(1,), (1,)]


def test_renamed_table_needs_its_former_group(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    process = stream.start_ingest()
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    process.stop_process()
    stream.run_sql("ALTER TABLE $table RENAME TO $table_renamed")
    stream.send_messages([{"id": 2}])
    process.command[process.command.index(stream.name)] += "_renamed"
    process.start_process()
    assert f'--group "nyala.{stream.name}"' in process.wait_for_failure()
    process.command.append(f"--group=nyala.{stream.name}")
    process.start_process()
    stream.wait_for_commit(process)
    assert stream.run_sql("TABLE $table_renamed ORDER BY id") == [(1,), (2,)]


def test_dead_letters_of_recreated_topic_are_kept_once(cluster, create_stream, resources):
    stream = create_stream(cluster, "(id int)")
    for value in ["first", "second", "second", "third"]:
        stream.kafka, stream.message_count = resources.enter_context(KafkaCluster()), 0
        stream.kafka.create_topic(stream.name)
        stream.ingest_messages([value])
        stream.run_sql(DELETE_POSITIONS)
    assert sorted(stream.list_dead_letters("message_value")) == [
        (b"first",),
        (b"second",),
        (b"third",),
    ]


def test_running_process_detects_recreated_topic(cluster, create_stream, resources):
    stream = create_stream(cluster, "(id int)")
    successor = resources.enter_context(KafkaCluster())
    successor.create_topic(stream.name)
    successor.send_messages(stream.name, [{"id": 2}, {"id": 3}])
    process = stream.start_ingest("-Xtopic.metadata.refresh.interval.ms=500")
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    stream.kafka.advertise_port(1, int(successor.brokers.rpartition(":")[2]))
    process.wait_for_failure()
    assert "another topic of that name" in process.read_output()
    assert stream.list_rows() == [(1,)]


def test_each_cluster_reads_all_partitions(cluster, create_cluster, create_stream):
    stream = create_stream(cluster, "(id int)", partition_count=2)
    process = stream.start_ingest()
    process.wait_for_output("reading")
    stream.cluster = create_cluster(masters=1, tservers=1)
    with stream.cluster.open_connection() as connection:
        connection.execute(f"CREATE TABLE {stream.name} (id int)")
    stream.start_ingest().wait_for_output(f"reading {stream.name}/0, {stream.name}/1")
    for partition in range(2):
        stream.send_messages([{"id": partition}], partition)
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(0,), (1,)]


def test_batch_waits_for_the_current_definition(create_cluster, create_stream):
    cluster = create_cluster(masters=1, tservers=1)
    stream = create_stream(cluster, "(id int PRIMARY KEY, speed int)")
    process = stream.start_ingest("--request-timeout=2")
    stream.send_messages([{"id": 1, "speed": 50}])
    stream.wait_for_commit(process)
    stream.run_sql("ALTER TABLE $table RENAME speed TO previous; ALTER TABLE $table ADD speed int")
    cluster.pause_nodes("master-0")
    retry_count = process.read_output().count("retrying")
    stream.send_messages([{"id": 1, "speed": 80}])
    process.wait_until(
        lambda: (
            process.read_output().count("retrying") > retry_count
            or "events=2 " in process.read_output()
        )
    )
    cluster.resume_nodes("master-0")
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(1, 50, 80)]
