"""After ADD COLUMN with a default of 200 kB, reading or inserting one row takes 3 to 6 times the
memory limit.

journal/bug-added-column-default-exceeds-memory-limit.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256
DEFAULT_BYTES = 200_000


@timing_dependent_bug
def test_added_column_default_exceeds_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE users (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("INSERT INTO users SELECT generate_series(1, 3700)")
    try:
        session.execute(
            f"ALTER TABLE users ADD COLUMN avatar text DEFAULT repeat('x', {DEFAULT_BYTES})"
        )
    except (psycopg.errors.ProgramLimitExceeded, psycopg.errors.FeatureNotSupported):
        assert_equal({}, {})
        return
    assert session.execute("SELECT length(avatar) FROM users WHERE id = 1").fetchone() == (
        DEFAULT_BYTES,
    )
    peaks = {"read of one row": cluster.read_peak_resident_bytes() // 2**20}
    cluster.stop_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    session.execute("INSERT INTO users VALUES (3701, 'a')")
    peaks["insert of one row"] = cluster.read_peak_resident_bytes() // 2**20
    cluster.kill_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    assert session.execute("SELECT count(*) FROM users").fetchone() == (3701,)
    peaks["log replay"] = cluster.read_peak_resident_bytes() // 2**20
    print(f"peak resident MiB: {peaks}; limit: {LIMIT_MIB}")
    assert_equal({}, {phase: peak for phase, peak in peaks.items() if peak > LIMIT_MIB})
