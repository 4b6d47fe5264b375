"""Kills and pauses every part while messages arrive, and compares the table with a model."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

PARTITION_COUNT = 4
BROKER_COUNT = 3


class Producer:
    """Sends random events, and keeps the rows and dead letters that they must give."""

    def __init__(self, stream, has_key):
        self.stream, self.has_key = stream, has_key
        self.generator = random.Random(1)
        self.rows = {}
        self.event_count = self.dead_letter_count = 0
        # Held while a broker is down, so that the producer itself never repeats a message.
        self.lock = threading.Lock()

    def make_event(self, partition):
        self.event_count += 1
        if self.generator.random() < 0.01:
            self.dead_letter_count += 1
            return "invalid"
        column = self.generator.choice(["a", "b"] * 3 + ["__deleted"] * self.has_key)
        key = self.event_count
        if self.has_key:
            key = (key // 200 + self.generator.randrange(5)) * PARTITION_COUNT + partition
        if column == "__deleted":
            self.rows.pop(key, None)
            return str(key), None
        self.rows.setdefault(key, {"a": None, "b": None})[column] = self.event_count
        return {"id": key, column: self.event_count}

    @contextmanager
    def send_in_background(self):
        stop_event = threading.Event()

        def send_events():
            while not stop_event.wait(0.005):
                partition = self.generator.randrange(PARTITION_COUNT)
                with self.lock:
                    events = [self.make_event(partition) for _ in range(10)]
                    self.stream.send_messages(events, partition)

        with ThreadPoolExecutor() as executor:
            sender = executor.submit(send_events)
            try:
                yield
            finally:
                stop_event.set()
            sender.result()

    def check_table(self, process):
        self.stream.wait_for_commit(process)
        expected_rows = sorted((key, *row.values()) for key, row in self.rows.items())
        assert self.stream.list_rows() == expected_rows
        assert len(self.stream.list_dead_letters()) == self.dead_letter_count


def wait_for_progress(stream, process):
    sent_count = stream.message_count
    process.wait_until(lambda: stream.get_committed_count() > sent_count)


def assert_rows_match_positions(stream):
    assert stream.run_sql(
        "SELECT sum(source_offset) - (SELECT count(*) FROM $table) "
        "- (SELECT count(*) FROM nyala_ingest_dead_letters) FROM nyala_ingest_positions"
    ) == [(0,)]


@pytest.mark.parametrize("has_key", [False, True])
def test_each_event_applies_once_under_random_faults(create_cluster, create_stream, has_key):
    cluster = create_cluster()
    definition = f"(id int {'PRIMARY KEY' * has_key}, a int, b int) WITH (tablets = 3)"
    stream = create_stream(cluster, definition, PARTITION_COUNT, BROKER_COUNT)
    producer = Producer(stream, has_key)
    processes = [stream.start_ingest("--commit-interval=0", thread_count=2) for _ in range(2)]
    generator = random.Random(has_key)

    def restart_consumer():
        generator.choice(processes).restart_process()

    def pause_consumer():
        paused, other = generator.sample(processes, 2)
        paused.send_signal(signal.SIGSTOP)
        other.wait_until(lambda: other.get_last_report().get("partitions") == PARTITION_COUNT)
        paused.send_signal(signal.SIGCONT)

    def restart_broker():
        broker_id = generator.randint(1, BROKER_COUNT)
        with producer.lock:
            stream.kafka.stop_broker(broker_id)
            time.sleep(generator.random())
            stream.kafka.start_broker(broker_id)
            stream.kafka.move_leader(stream.name, generator.randrange(PARTITION_COUNT), broker_id)

    def restart_tablet_server():
        cluster.restart_nodes(generator.choice(cluster.list_node_names("tserver")))

    def restart_cluster():
        cluster.restart_nodes(*cluster.list_node_names())
        stream.connection = stream.resources.enter_context(cluster.open_connection())

    faults = [restart_consumer, pause_consumer, restart_broker, restart_tablet_server] * 2
    faults.append(restart_cluster)
    generator.shuffle(faults)
    with producer.send_in_background():
        for inject_fault in faults:
            wait_for_progress(stream, processes[0])
            if not has_key:
                assert_rows_match_positions(stream)
            inject_fault()
    for process in processes:
        producer.check_table(process)
        process.assert_running()


def test_unknown_commit_outcome_is_resolved(create_cluster, create_stream):
    cluster = create_cluster(masters=1, tservers=1)
    stream = create_stream(cluster, "(id int, a int, b int)", PARTITION_COUNT)
    producer = Producer(stream, has_key=False)
    process = stream.start_ingest(
        "--commit-interval=0", "--request-timeout=0.5", "-Xfetch.wait.max.ms=1", thread_count=4
    )
    with producer.send_in_background():
        while process.read_output().count("resolving the outcome") < 2:
            wait_for_progress(stream, process)
            time.sleep(random.uniform(0, 0.1))
            retry_count = process.read_output().count("retrying")
            cluster.pause_nodes("tserver-0")
            time.sleep(0.6)
            if process.read_output().count("retrying") < retry_count + 4:
                # A coordinator that has sent its commit waits for one more second.
                time.sleep(1.1)
            cluster.resume_nodes("tserver-0")
    producer.check_table(process)
