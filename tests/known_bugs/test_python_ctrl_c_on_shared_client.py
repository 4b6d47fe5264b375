"""Ctrl-C does not interrupt a call that waits for a client which another thread is using.

journal/bug-python-ctrl-c-on-shared-client.md has the cause.
"""

import os
import signal
import threading
import time
from contextlib import suppress

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, timing_dependent_bug

MAX_DELAY_SECONDS = 8


def read_row(table):
    with suppress(nyala.Error):
        table.get_rows([{"id": 1}])


@timing_dependent_bug
def test_python_ctrl_c_on_shared_client(create_cluster):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    cluster = create_cluster(masters=1, gateways=0)
    table = nyala.connect(cluster.directory).create_table("t", pa.schema({"id": pa.int64()}), "id")
    worker_table = table
    read_row(worker_table)
    cluster.send_signal(signal.SIGSTOP, "tserver-0", "tserver-1", "tserver-2")
    threading.Thread(target=read_row, args=[worker_table], daemon=True).start()
    time.sleep(1)
    threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
    signal_time = time.monotonic() + 1
    with suppress(KeyboardInterrupt):
        read_row(table)
    delay_seconds = time.monotonic() - signal_time
    print(f"delay_seconds={delay_seconds:.1f}")
    assert_equal(True, delay_seconds < MAX_DELAY_SECONDS)
