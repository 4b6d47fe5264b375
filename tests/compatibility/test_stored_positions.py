"""`nyala ingest kafka` continues at a position of 0.5.0, whose state is only the topic's ID."""

import json

from process.ingest.kafka.conftest import create_stream, resources  # noqa: F401


def test_ingest_continues_at_a_position_without_details(cluster, create_stream):  # noqa: F811
    stream = create_stream(cluster, "(id int)")
    with stream.start_ingest() as process:
        stream.send_messages([{"id": 0}])
        stream.wait_for_commit(process)
    session = cluster.open_connection()
    condition = f"stream = 'nyala.{stream.name}'"
    query = f"SELECT source_state FROM nyala_ingest_positions WHERE {condition}"
    topic_id = json.loads(session.execute(query).fetchone()[0])["topic_id"]
    session.execute(
        f"UPDATE nyala_ingest_positions SET source_state = %s WHERE {condition}", [topic_id]
    )
    process = stream.start_ingest()
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(0,), (1,)]
    assert json.loads(session.execute(query).fetchone()[0])["topic_id"] == topic_id
