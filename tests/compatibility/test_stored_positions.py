"""Until an upgrade is finalized, `nyala ingest kafka` stores positions that 0.5.0 can read."""

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster
from ingest_process import IngestProcess
from kafka_cluster import KafkaCluster
from process.ingest.kafka.conftest import create_stream, resources  # noqa: F401

pytestmark = pytest.mark.slow


def test_position_has_only_its_topic_id_until_finalization(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE ingested (id int PRIMARY KEY, version int NOT NULL) "
        "WITH (version_column = version)"
    )
    query = """SELECT source_state FROM nyala_ingest_positions
        WHERE stream = 'nyala.ingested' AND source_offset = %s"""
    with KafkaCluster() as kafka:
        kafka.create_topic("events")
        arguments = ["ingested", "--topic=events", "--format=debezium", "--threads=1"]
        with IngestProcess(cluster, "kafka", *arguments, "--brokers", kafka.brokers) as process:

            def recreate_row(key):
                creation = {"op": "c", "after": {"id": key, "version": 1}}
                kafka.send_messages(
                    "events", [creation, {"op": "d", "before": {"id": key}}, creation]
                )
                process.wait_for_output(f"events={3 * key} ")
                return session.execute(query, [3 * key]).fetchone()[0]

            topic_id = recreate_row(1)
            assert not topic_id.startswith("{")
            cluster.run_command("upgrade", "finalize")
            assert f'"topic_id":"{topic_id}"' in recreate_row(2)
    assert session.execute("SELECT id FROM ingested").fetchall() == [(2,)]


def test_ingest_follows_a_rewrite(network_namespace, create_cluster, create_stream):  # noqa: F811
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    stream = create_stream(cluster, "(id int PRIMARY KEY)")
    process = stream.start_ingest()
    for key, type_name in enumerate(["bigint", "int", "bigint"]):
        if key == 2:
            cluster.run_command("upgrade", "finalize")
        stream.send_messages([{"id": key}])
        stream.wait_for_commit(process)
        stream.run_sql(f"ALTER TABLE $table ALTER id TYPE {type_name}")
    stream.send_messages([{"id": 3}])
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(0,), (1,), (2,), (3,)]
