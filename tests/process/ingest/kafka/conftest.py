import uuid
from contextlib import ExitStack

import pytest
from ingest_process import IngestProcess
from kafka_cluster import KafkaCluster

# A mock broker delays an empty fetch for the whole wait, and a rebalance for a session timeout.
MOCK_PROPERTIES = ["fetch.wait.max.ms=20", "session.timeout.ms=3000", "heartbeat.interval.ms=200"]


class Stream:
    """A table and a topic of one name."""

    def __init__(self, resources, cluster, kafka, definition, partition_count):
        self.name = f"stream_{uuid.uuid4().hex[:12]}"
        self.resources, self.cluster, self.kafka = resources, cluster, kafka
        self.connection = resources.enter_context(cluster.open_connection())
        self.run_sql(f"CREATE TABLE $table {definition}")
        kafka.create_topic(self.name, partition_count)
        self.message_count = 0

    def run_sql(self, statement, parameters=None):
        cursor = self.connection.execute(
            statement.replace("$table", self.name), parameters, prepare=False
        )
        return cursor.fetchall() if cursor.description else None

    def start_ingest(self, *flags, thread_count=1, properties=MOCK_PROPERTIES, table_suffix=""):
        table_name = self.name + table_suffix
        source = ["kafka", table_name, "--topic", self.name, "--brokers", self.kafka.brokers]
        options = [f"--threads={thread_count}", *(f"--property={text}" for text in properties)]
        return self.resources.enter_context(IngestProcess(self.cluster, *source, *options, *flags))

    def send_messages(self, messages, partition=0):
        self.kafka.send_messages(self.name, messages, partition)
        self.message_count += len(messages)

    def get_committed_count(self):
        if self.run_sql("SELECT to_regclass('nyala_ingest_dead_letters')") == [(None,)]:
            return 0
        return self.run_sql(
            "SELECT coalesce(sum(source_offset), 0) FROM nyala_ingest_positions "
            "WHERE stream = 'nyala.$table'"
        )[0][0]

    def wait_for_commit(self, process):
        process.wait_until(lambda: self.get_committed_count() == self.message_count)

    def ingest_messages(self, messages, *flags):
        """Runs a process until it has committed `messages`, and returns its last report."""
        self.send_messages(messages)
        process = self.start_ingest(*flags)
        self.wait_for_commit(process)
        process.stop_process()
        return process.get_last_report()

    def list_rows(self):
        return self.run_sql("SELECT * FROM $table ORDER BY 1")

    def list_dead_letters(self, columns="message_offset, reason"):
        return self.run_sql(
            f"SELECT {columns} FROM nyala_ingest_dead_letters WHERE stream = 'nyala.$table' "
            "ORDER BY partition_id, message_offset"
        )


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def create_stream(resources):
    def create_table_and_topic(cluster, definition, partition_count=1, broker_count=1):
        kafka = resources.enter_context(KafkaCluster(broker_count))
        return Stream(resources, cluster, kafka, definition, partition_count)

    return create_table_and_topic
