"""Each message applies once. The tables have no key, so that a repeated message adds a row."""

import random
import signal

import pytest
from kafka_cluster import KafkaCluster


def send_numbers(stream, partition_count=1):
    for partition in range(partition_count):
        first = stream.message_count
        stream.send_messages([{"id": first + index} for index in range(10)], partition)


def assert_each_applied_once(stream):
    assert stream.list_rows() == [(index,) for index in range(stream.message_count)]


@pytest.mark.slow
@pytest.mark.parametrize("assignor", ["range", "cooperative-sticky", "broker"])
def test_processes_share_a_topic(cluster, create_stream, assignor):
    stream = create_stream(cluster, "(id int)", partition_count=4)

    def start_member():
        if assignor == "broker":
            return stream.start_ingest(properties=["group.protocol=consumer"])
        return stream.start_ingest("-X", f"partition.assignment.strategy={assignor}")

    def send_after_rebalance(process, partition_count):
        send_numbers(stream, 4)
        process.wait_until(lambda: process.get_last_report().get("partitions") == partition_count)
        send_numbers(stream, 4)
        stream.wait_for_commit(process)

    first = start_member()
    send_after_rebalance(first, 4)
    second = start_member()
    send_after_rebalance(second, 2)
    first.stop_process()
    send_after_rebalance(second, 4)
    assert_each_applied_once(stream)


def test_paused_former_consumer_cannot_commit_its_batch(create_cluster, create_stream):
    cluster = create_cluster(masters=1, tservers=1)
    stream = create_stream(cluster, "(id int)")
    former = stream.start_ingest("--request-timeout=2")
    send_numbers(stream)
    stream.wait_for_commit(former)
    stream.run_sql("ALTER TABLE $table RENAME id TO number")
    cluster.pause_nodes("master-0")
    # Without the masters, only a batch with an unknown column waits before its commit.
    stream.send_messages([{"id": 10}])
    former.wait_until(lambda: former.get_last_report().get("events") == 11)
    stream.send_messages([{"number": 11}])
    former.wait_until(lambda: former.get_last_report()["lag_messages"] == 1)
    former.wait_for_output("retrying", former.read_output().count("retrying") + 1)
    former.send_signal(signal.SIGSTOP)
    cluster.resume_nodes("master-0")
    stream.ingest_messages([{"number": 12}])
    former.send_signal(signal.SIGCONT)
    former.wait_for_output("fenced by another consumer")
    stream.send_messages([{"number": 13}])
    stream.wait_for_commit(former)
    assert_each_applied_once(stream)


def test_process_reads_several_topics(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    stream.kafka.create_topic("other")
    stream.kafka.send_messages("other", [{"id": 0}])
    stream.message_count += 1
    stream.ingest_messages([{"id": 1}], "--topic=other")
    assert_each_applied_once(stream)


@pytest.mark.slow
def test_expired_messages_stop_the_process(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    stream.ingest_messages([{"id": 0}])
    for index in range(1, 9):
        stream.send_messages([(random.randbytes(1 << 20), {"id": index})])
    assert "messages may be lost" in stream.start_ingest().wait_for_failure()
    assert stream.list_rows() == [(0,)]
    stream.run_sql("DELETE FROM nyala_ingest_positions WHERE stream = 'nyala.$table'")
    stream.ingest_messages([])
    assert stream.list_rows() == [(0,), (5,), (6,), (7,), (8,)]


def test_position_does_not_apply_to_another_topic_of_its_name(cluster, create_stream, resources):
    stream = create_stream(cluster, "(id int)")
    stream.ingest_messages([{"id": 0}])
    stream.kafka = resources.enter_context(KafkaCluster())
    stream.kafka.create_topic(stream.name)
    send_numbers(stream)
    assert "another topic of that name" in stream.start_ingest().wait_for_failure()
    assert stream.list_rows() == [(0,)]
