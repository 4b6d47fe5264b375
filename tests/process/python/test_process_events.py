"""A client survives signals, fork() and the exit of the interpreter."""

import subprocess
import sys

import pytest
from cluster_control import PYTHON_DIRECTORY
from process.interchange.table_helpers import create_table

PROLOGUE = "import os, signal, sys, threading, time, nyala\n"

FORKING_PROGRAM = """
table = nyala.connect(sys.argv[1]).open_table(sys.argv[2])
snapshot = table.hold_snapshot()
if os.fork() == 0:
    signal.alarm(60)
    child_table = nyala.connect(sys.argv[1]).open_table(sys.argv[2])
    with child_table.hold_snapshot():
        del table, snapshot
    sys.exit(0)
assert os.wait()[1] == 0
if os.fork() == 0:
    signal.alarm(60)
    try:
        table.scan()
    except nyala.Error as error:
        sys.exit("before fork" not in error.message)
    sys.exit(1)
assert os.wait()[1] == 0
table.scan(timestamp=snapshot.timestamp).read_all()
"""

DAEMON_PROGRAM = """
client = nyala.connect(sys.argv[1])
table, has_called = client.open_table(sys.argv[2]), threading.Event()
def repeat_call():
    while True:
        {call}
        has_called.set()
threading.Thread(target=repeat_call, daemon=True).start()
has_called.wait()
"""

# The main thread must be interrupted while the worker's call still holds the client.
INTERRUPTED_PROGRAM = """
client = nyala.connect(sys.argv[1], timeout_seconds=600)
threading.Thread(target=client.list_tables, daemon=True).start()
time.sleep(0.5)
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.alarm(1)
    client.list_tables()
except KeyboardInterrupt:
    sys.exit(0)
sys.exit(1)
"""

NESTED_CALL_PROGRAM = """
client = nyala.connect(sys.argv[1], timeout_seconds=5)
table = client.open_table(sys.argv[2])
os.kill(int(sys.argv[3]), signal.SIGKILL)
signal.signal(signal.SIGALRM, lambda *_: client.list_tables())
try:
    signal.alarm(1)
    while True:
        table.upsert({"id": [1]})
except nyala.Error:
    pass
"""


def run_program(program, *arguments):
    command = [sys.executable, "-B", "-c", PROLOGUE + program, *map(str, arguments)]
    subprocess.run(command, cwd=PYTHON_DIRECTORY, check=True, timeout=90)


def test_a_forked_child_leaves_the_inherited_client_alone(cluster, connection):
    run_program(FORKING_PROGRAM, cluster.directory, create_table(connection, "id int PRIMARY KEY"))


@pytest.mark.parametrize("call", ["client.list_tables()", "table.hold_snapshot()"])
def test_a_daemon_thread_does_not_abort_the_exit(cluster, connection, call):
    name = create_table(connection, "id int PRIMARY KEY")
    for _ in range(3):
        run_program(DAEMON_PROGRAM.format(call=call), cluster.directory, name)


def test_waiting_for_a_shared_client_is_interruptible(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, gateways=0)
    cluster.stop_cluster()
    run_program(INTERRUPTED_PROGRAM, cluster.directory)


def test_a_call_times_out_after_a_signal_handler_used_the_client(create_cluster):
    cluster = create_cluster(tservers=1, masters=1)
    with cluster.open_connection() as connection:
        name = create_table(connection, "id int PRIMARY KEY")
    run_program(NESTED_CALL_PROGRAM, cluster.directory, name, cluster.get_node("tserver-0")["pid"])
