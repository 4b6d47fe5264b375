"""See journal/bugs/open/repeated-deletion-loses-row-with-unavailable-value.md."""

from contextlib import ExitStack

from kafka_cluster import KafkaCluster
from known_bugs.marks import assert_equal, deterministic_bug
from process.ingest.kafka.conftest import Stream

DEFINITION = (
    "(id int PRIMARY KEY, version int NOT NULL, notes text) WITH (version_column = version)"
)


def make_event(operation, version, notes):
    row = {"id": 1, "version": version, "notes": notes}
    return {"op": operation, "before": None, "after": None} | {
        "before" if operation == "d" else "after": row
    }


@deterministic_bug
def test_repeated_events_restore_a_row_with_an_unavailable_value(cluster):
    events = [
        make_event("d", 0, None),
        make_event("c", 2, "long"),
        make_event("u", 3, "__debezium_unavailable_value"),
    ]
    with ExitStack() as resources:
        stream = Stream(resources, cluster, resources.enter_context(KafkaCluster()), DEFINITION, 1)
        process = stream.start_ingest("--format=debezium")
        for event in [make_event("c", 1, "first"), *events, *events]:
            stream.send_messages([event])
            stream.wait_for_commit(process)
        assert_equal([(1, 3, "long")], stream.list_rows())
