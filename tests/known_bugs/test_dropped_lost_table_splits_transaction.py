"""Dropping a table whose server is lost makes a transaction commit on one surviving table and abort
on another.

journal/bug-dropped-lost-table-splits-transaction.md has the cause.
"""

import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug


def create_table(cluster, session, name):
    """Returns the name of the server that has the table's replica."""
    pattern = "tserver-*/replicas-*/replicas/*"
    old_paths = set(cluster.directory.glob(pattern))
    session.execute(
        f"CREATE TABLE {name} (id bigint PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
    )
    (path,) = set(cluster.directory.glob(pattern)) - old_paths
    return path.parents[2].name


def lose_server(cluster, name):
    if "--wipe" in sys.argv:
        shutil.rmtree(cluster.directory / name)
        cluster.start_nodes(name, wait=False)
        time.sleep(3)
    else:
        cluster.run_command(
            "server", "decommission", "--no-wait", cluster.get_node(name)["address"]
        )


@timing_dependent_bug
def test_dropped_lost_table_splits_transaction(create_cluster):
    cluster = create_cluster(masters=1)
    with ThreadPoolExecutor() as executor:
        session = cluster.open_connection()
        servers = {
            name: create_table(cluster, session, name) for name in ("audit", "debits", "credits")
        }
        if len(set(servers.values())) != 3:
            raise RuntimeError(f"two tables share a server: {servers}")
        client = nyala.connect(cluster.directory, timeout_seconds=3)
        transaction = client.create_transaction()
        for name in servers:
            table = client.open_table(name)
            table.insert({"id": [0]})
            transaction.upsert(table, {"id": [1]})
        cluster.send_signal(signal.SIGSTOP, servers["debits"])
        commit = executor.submit(transaction.commit)
        time.sleep(0.25)
        cluster.send_signal(signal.SIGKILL, servers["audit"], servers["credits"])
        cluster.send_signal(signal.SIGCONT, servers["debits"])
        print("commit:", commit.exception() or commit.result())
        del client, transaction, table, commit
        cluster.kill_nodes(servers["audit"], servers["credits"])

        lose_server(cluster, servers["audit"])
        session.execute("DROP TABLE audit")
        time.sleep(3)
        cluster.start_nodes(servers["credits"], wait=False)
        counts = {
            name: session.execute(f"SELECT count(*) FROM {name} WHERE id = 1").fetchone()[0]
            for name in ("debits", "credits")
        }
        assert_equal(dict.fromkeys(counts, counts["debits"]), counts)
