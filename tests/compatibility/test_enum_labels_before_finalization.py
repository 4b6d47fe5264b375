"""Without the masters, Kafka ingest stores no former enum value, before or after finalization."""

from contextlib import ExitStack

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster
from kafka_cluster import KafkaCluster
from process.ingest.kafka.conftest import Stream
from process.ingest.kafka.test_stream_identity import send_without_masters

pytestmark = pytest.mark.slow


def test_kafka_ingest_follows_reused_labels(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    with ExitStack() as resources:
        resources.enter_context(cluster.open_connection()).execute(
            "CREATE TYPE plan AS ENUM ('premium')"
        )
        kafka = resources.enter_context(KafkaCluster())
        stream = Stream(resources, cluster, kafka, "(id int PRIMARY KEY, plan plan)", 1)
        process = stream.start_ingest("--request-timeout=2")
        stream.send_messages([{"id": 0, "plan": "premium"}])
        stream.wait_for_commit(process)

        def reuse_label(new_label):
            stream.run_sql(f"ALTER TYPE plan RENAME VALUE 'premium' TO '{new_label}'")
            stream.run_sql("ALTER TYPE plan ADD VALUE 'premium'")
            send_without_masters(stream, process, [{"id": stream.message_count, "plan": "premium"}])

        reuse_label("first")
        assert stream.list_rows() == [(0, "first"), (1, "premium")]
        cluster.run_command("upgrade", "finalize")
        stream.send_messages([{"id": 2, "plan": "first"}])
        stream.wait_for_commit(process)
        reuse_label("second")
        assert stream.list_rows() == [(0, "first"), (1, "second"), (2, "first"), (3, "premium")]
