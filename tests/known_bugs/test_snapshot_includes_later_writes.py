"""With one wall clock 5 ms ahead, a snapshot contains writes that began after it was taken.

journal/bug-snapshot-includes-later-writes.md has the cause.
"""

import time
from collections import Counter

from faults.preload import restart_with_clock_offset
from known_bugs.marks import assert_equal, timing_dependent_bug

ATTEMPT_COUNT = 1_000
INSERT_COUNT = 4
QUERY = "SELECT position FROM events WHERE attempt = {} ORDER BY position"
SNAPSHOT_STATEMENTS = {
    "repeatable_read": (
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM events"
        " WHERE (attempt, position) = (-{}, 0)",
        QUERY,
    ),
    "cursor": (f"BEGIN; DECLARE stream CURSOR FOR {QUERY}", "FETCH ALL FROM stream"),
}


@timing_dependent_bug
def test_snapshot_includes_later_writes(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1, memory_limit="512MiB")
    restart_with_clock_offset(cluster, "tserver-0", 5)
    reader, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute(
        "CREATE TABLE events (attempt int, position int, PRIMARY KEY (attempt, position))"
    )
    time.sleep(3)  # The leaderships are then balanced.
    anomalies = Counter()
    for attempt in range(ATTEMPT_COUNT):
        method = list(SNAPSHOT_STATEMENTS)[attempt % 2]
        take_snapshot, read_rows = SNAPSHOT_STATEMENTS[method]
        reader.execute(take_snapshot.format(attempt))
        for position in range(1, INSERT_COUNT + 1):
            writer.execute("INSERT INTO events VALUES (%s, %s)", [attempt, position])
        positions = [
            position for (position,) in reader.execute(read_rows.format(attempt), prepare=False)
        ]
        reader.execute("COMMIT")
        if positions:
            anomalies[f"{method}: later write"] += 1
        if positions != list(range(1, len(positions) + 1)):
            anomalies[f"{method}: later write without its predecessor"] += 1
    assert_equal({}, dict(anomalies))
