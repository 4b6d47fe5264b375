"""See journal/bugs/open/late-copy-restores-deleted-row.md."""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from process.ingest.kafka.conftest import create_stream, resources  # noqa: F401


@pytest.mark.slow
@deterministic_bug
def test_a_late_copy_does_not_restore_its_row(create_cluster, create_stream):  # noqa: F811
    stream = create_stream(
        create_cluster(masters=1, tservers=1),
        "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)",
    )
    stream.ingest_messages([({"id": 1}, value) for value in ({"version": 6}, None, {"version": 6})])
    assert_equal([], stream.list_rows())


@pytest.mark.slow
@deterministic_bug
def test_a_replay_with_text_keys_keeps_its_row(create_cluster, create_stream):  # noqa: F811
    stream = create_stream(
        create_cluster(masters=1, tservers=1),
        "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)",
    )
    stream.ingest_messages([("1", {"version": 5}), *[("1", None), ("1", {"version": 6})] * 2])
    assert_equal([(1, 6)], stream.list_rows())
