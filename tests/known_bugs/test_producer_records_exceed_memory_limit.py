"""The retry records of producers grow past --memory-limit, and nothing slows or refuses them.

journal/bug-producer-records-exceed-memory-limit.md has the cause.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MEBIBYTES = 256
MAX_PRODUCER_COUNT = 40_000
THREAD_COUNT = 8
ROWS = pa.table({"id": pa.array(range(100), pa.int64()), "total": pa.array([1] * 100, pa.int64())})


def get_peak_resident_mebibytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


@timing_dependent_bug
def test_producer_records_exceed_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", masters=1, memory_limit=f"{LIMIT_MEBIBYTES}MiB"
    )
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE counters (id bigint PRIMARY KEY, total bigint) WITH (tablets = 50)"
    )
    pid = cluster.get_node("tserver-0")["pid"]
    is_stopping = threading.Event()

    def send_batches(thread_index):
        table = nyala.connect(cluster.directory, timeout_seconds=10).open_table("counters")
        for number in range(thread_index + 1, MAX_PRODUCER_COUNT + 1, THREAD_COUNT):
            writer = table.create_writer(number)
            try:
                writer.upsert(ROWS, increment="total", sequence=number)
            except nyala.WriteError as error:
                print(error)  # A refusal is allowed.
                is_stopping.set()
            if is_stopping.is_set() or get_peak_resident_mebibytes(pid) > 1.5 * LIMIT_MEBIBYTES:
                return

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(send_batches, range(THREAD_COUNT)))
    peak_mebibytes = get_peak_resident_mebibytes(pid)
    (batch_count,) = session.execute("SELECT max(total) FROM counters").fetchone()
    print(f"batch_count={batch_count} peak_resident_size={peak_mebibytes} MiB")
    assert_equal({"is_within_limit": True}, {"is_within_limit": peak_mebibytes <= LIMIT_MEBIBYTES})
