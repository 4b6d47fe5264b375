"""A copy with a version column skips a row that its source has stored again after a deletion.

journal/bugs/open/versioned-copy-omits-restored-row.md has the cause.
"""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from process.ingest.kafka.conftest import create_stream, resources  # noqa: F401

COLUMNS = "(id int PRIMARY KEY, version int NOT NULL)"
OPTIONS = "WITH (version_column = version)"


@pytest.mark.parametrize(
    "copy_options", ["", pytest.param(OPTIONS, marks=deterministic_bug)], ids=["plain", "versioned"]
)
def test_changes_make_a_copy_equal(cluster, create_stream, tmp_path, copy_options):  # noqa: F811
    stream = create_stream(cluster, f"{COLUMNS} {OPTIONS}")
    stream.run_sql(f"CREATE TABLE $table_copy {COLUMNS} {copy_options}")
    stream.run_sql("SELECT nyala.create_consumer('$table', 'copy')")
    # The producer repeats its last two messages.
    batches = [[{"version": 5}, None, {"version": 6}], [None], [{"version": 6}]]
    for index, values in enumerate(batches):
        stream.ingest_messages([("1", value) for value in values])
        path = tmp_path / f"{index}.csv"
        cluster.run_command("export", stream.name, path, "--consumer=copy")
        cluster.run_command("import", f"{stream.name}_copy", path)
    assert stream.list_rows() == [(1, 6)]
    assert_equal([(1, 6)], stream.run_sql("TABLE $table_copy"))
