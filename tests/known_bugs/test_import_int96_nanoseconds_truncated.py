"""Import truncates the nanoseconds of Parquet INT96 timestamps, and so merges rows with distinct
keys.

journal/bug-import-int96-nanoseconds-truncated.md has the cause.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from known_bugs.marks import assert_equal, deterministic_bug

ROW_COUNT = 1000


@deterministic_bug
def test_import_int96_nanoseconds_truncated(create_cluster):
    times = pa.array(
        [1_704_067_200 * 10**9 + 100 * row for row in range(ROW_COUNT)], pa.timestamp("ns")
    )
    wrong_counts = {}
    cluster = create_cluster(masters=1)
    path = cluster.scratch_directory / "events.parquet"
    pq.write_table(
        pa.table({"event_time": times, "reading": range(ROW_COUNT)}),
        path,
        use_deprecated_int96_timestamps=True,
    )
    assert len(pq.read_table(path)["event_time"].unique()) == ROW_COUNT
    session = cluster.open_connection()
    session.execute("CREATE TABLE existing (event_time timestamp PRIMARY KEY, reading bigint)")
    for name, flags in {"existing": [], "created": ["--create", "--key", "event_time"]}.items():
        if cluster.run_command("import", *flags, name, path, check=False).returncode != 0:
            continue  # A refusal is right.
        row_count = session.execute(f"SELECT count(*) FROM {name}").fetchone()[0]
        if row_count != ROW_COUNT:
            wrong_counts[name] = row_count
    assert_equal({}, wrong_counts)
