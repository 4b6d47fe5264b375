"""hold_snapshot keeps waiting, or times out, long after an outage has ended.

journal/bug-lease-acquisition-uses-background-backoff.md has the cause.
"""

import threading
import time

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

CLIENT_COUNT = 16
OUTAGE_SECONDS = 21


def read_repeatedly(table, stop_event, errors):
    try:
        while not stop_event.is_set():
            with table.hold_snapshot():
                pass
    except nyala.Error as error:
        errors.append((time.monotonic(), str(error)))


@timing_dependent_bug
def test_lease_acquisition_uses_background_backoff(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=2", masters=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    stop_event, errors = threading.Event(), []
    tables = [nyala.connect(cluster.directory).open_table("t") for _ in range(CLIENT_COUNT)]
    threads = [
        threading.Thread(target=read_repeatedly, args=(table, stop_event, errors))
        for table in tables
    ]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    cluster.kill_nodes("tserver-0", "tserver-1", "tserver-2")
    stop_event.set()
    time.sleep(OUTAGE_SECONDS)
    cluster.start_nodes("tserver-0", "tserver-1", wait=False)
    session.execute("INSERT INTO t SELECT generate_series(1, 1000)")
    recovery_time = time.monotonic()
    for thread in threads:
        thread.join()
    print(
        f"the last call ended {time.monotonic() - recovery_time:.1f} s after every tablet"
        f" took a write"
    )
    for error_time, message in errors[:2]:
        print(f"after {error_time - recovery_time:.1f} s: {message}")
    assert_equal({"failed_call_count": 0}, {"failed_call_count": len(errors)})
