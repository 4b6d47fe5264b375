"""Until an upgrade is finalized, `nyala ingest kafka` joins the default group of 0.5.0."""

from contextlib import ExitStack

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster
from kafka_cluster import KafkaCluster
from process.ingest.kafka.conftest import Stream

pytestmark = pytest.mark.slow


def test_running_process_follows_into_the_new_group(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    with ExitStack() as resources:
        stream = Stream(resources, cluster, resources.enter_context(KafkaCluster()), "(id int)", 2)

        def ingest_row(process):
            stream.send_messages([{"id": stream.message_count}], stream.message_count % 2)
            stream.wait_for_commit(process)

        early_process = stream.start_ingest()
        ingest_row(early_process)
        assert f'joining group "nyala.{stream.name}"' in early_process.read_output()
        cluster.run_command("upgrade", "finalize")
        ingest_row(early_process)
        late_process = stream.start_ingest()
        for process in late_process, early_process:
            process.wait_for_output(f'joining group "nyala.{stream.name}.')
        ingest_row(early_process)
        ingest_row(late_process)
        assert stream.list_rows() == [(0,), (1,), (2,), (3,)]
