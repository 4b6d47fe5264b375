"""One transient ENOSPC from fdatasync on a transaction's staging file makes a server discard its
whole intact replica.

journal/bug-one-staging-sync-error-discards-replica.md has the cause.
"""

import os
import subprocess
import time

import nyala
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_one_staging_sync_error_discards_replica(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1)
    cluster.open_connection().execute(
        "CREATE TABLE t (id bigint PRIMARY KEY, payload bytea) WITH (tablets = 1)"
    )
    client = nyala.connect(cluster.directory)
    table = client.open_table("t")
    [replica_directory] = poll_until(
        lambda: list(cluster.directory.glob("tserver-0/replicas-*/replicas/*"))
    )
    names = [f"staged-{number}" for number in range(1, 10)]
    trace_path = cluster.scratch_directory / "trace"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            trace_path,
            "-p",
            str(cluster.get_node("tserver-0")["pid"]),
            "--trace=fdatasync",
            "--inject=fdatasync:error=ENOSPC:when=1",
            *(f"--trace-path={replica_directory / name}" for name in names),
        ]
    )
    try:
        time.sleep(1)
        with client.create_transaction() as transaction:
            for first_id in range(0, 200_000, 1000):
                ids = list(range(first_id, first_id + 1000))
                transaction.upsert(table, {"id": ids, "payload": [os.urandom(1000) for _ in ids]})
        if not poll_until(lambda: "INJECTED" in trace_path.read_text(), timeout=20):
            raise RuntimeError("strace has injected no error")
    finally:
        tracer.terminate()
        tracer.wait()
    is_discarded = bool(poll_until(lambda: not replica_directory.exists(), timeout=30))
    print(f"injected_error_count={trace_path.read_text().count('INJECTED')}")
    assert_equal({"is_discarded": False}, {"is_discarded": is_discarded})
