"""Kafka positions from a dump are accepted for a table that an earlier dump has created before.

journal/bugs/open/dumped-positions-accept-earlier-table.md has the cause.
"""

import pytest
from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from process.ingest.kafka.conftest import create_stream, resources  # noqa: F401
from process.ingest.kafka.test_stream_identity import create_dumped_stream, restore_dump


@pytest.mark.slow
@deterministic_bug
def test_earlier_table_misses_messages(create_cluster, create_stream, tmp_path):  # noqa: F811
    stream = create_dumped_stream(create_cluster, create_stream, tmp_path, "(id int)")
    restore_dump(stream, tmp_path / "earlier")
    stream.run_sql("DELETE FROM nyala_ingest_positions")
    restore_dump(stream, tmp_path / "later", "--data-only", "--table=nyala_ingest_positions")
    stream.send_messages([{"id": 2}])
    process = stream.start_ingest()
    wait_until(lambda: process.process.poll() or (2,) in stream.list_rows())
    assert_equal(True, process.process.poll() == 1 or (1,) in stream.list_rows())
