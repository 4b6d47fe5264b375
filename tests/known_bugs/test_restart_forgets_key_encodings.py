"""Before cluster version 6, a restarted Kafka ingest guesses the encoding of a key.

journal/bugs/open/restart-forgets-key-encodings.md has the cause.
"""

from decimal import Decimal

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster
from known_bugs.marks import assert_equal, deterministic_bug
from process.ingest.kafka.conftest import create_stream, resources  # noqa: F401
from process.ingest.kafka.test_debezium_deletions import delete_key_without_a_schema


@pytest.mark.slow
@deterministic_bug
def test_tombstone_deletes_its_row(network_namespace, create_cluster, create_stream):  # noqa: F811
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    stream = delete_key_without_a_schema(cluster, create_stream)
    assert_equal([(Decimal("0.10"),)], stream.run_sql("SELECT price FROM $table"))
