"""The statements behind the data directory fixtures. Never change them: add to a new version.

`PYTHONPATH=support python -m compatibility.stored_table VERSION`, in tests/, writes the
fixture of the current build.
"""

import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_control import Cluster, wait_until

CLUSTER_OPTIONS = {"masters": 1, "tservers": 1, "memory_limit": "256MiB"}
NODE_NAMES = ["master-0", "tserver-0"]
FIXTURE_DIRECTORY = Path(__file__).parent

CREATE_TABLE = """TABLE stored (
    id bigint, code varchar(8), flag boolean, small smallint DEFAULT 7,
    total integer CHECK (total >= 0),
    ratio real, reading double precision, price numeric(12, 2), huge numeric(38, 6), note text,
    payload bytea, token uuid, day date, local_time timestamp, utc_time timestamptz,
    PRIMARY KEY (id, code))"""

CHANGES = [
    """INSERT INTO stored (id, code, flag, total, ratio, reading, price, huge, note, payload, token,
                           day, local_time, utc_time)
       SELECT n, 'c' || n % 3, n % 2 = 0, n, n / 4.0, n * 0.1, n * 1.25, n * 1e25,
              nullif('note ' || n % 5, 'note 0'),
              int4send(n), md5((n % 7)::text)::uuid, date '2026-01-01' + n,
              timestamp '2026-01-01' + n * interval '1 second', to_timestamp(n * 1000.5)
       FROM generate_series(1, 10000) n""",
    # Enough writes to cause flushes, so that the fixture has files as well as a log.
    *[
        f"UPDATE stored SET total = total + {step}, note = repeat('x', 300) || {step}"
        " WHERE id % 2 = 0"
        for step in range(1, 30)
    ],
    "DELETE FROM stored WHERE id % 11 = 0",
    "ALTER TABLE stored ADD COLUMN added text DEFAULT 'default'",
    "ALTER TABLE stored DROP COLUMN ratio",
    "UPDATE stored SET added = 'changed', price = NULL WHERE id < 100",
]

# Since version 0.2.0.
CREATE_GENERATED_TABLE = """TABLE generated (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, number integer,
    document jsonb, code char(4), departure time, address inet)"""

GENERATED_ROWS = """INSERT INTO generated (number, document, code, departure, address)
    SELECT n, jsonb_build_object('n', n), 'c' || n % 3, time '08:00' + n * interval '1 second',
           inet '10.0.0.0' + n
    FROM generate_series(1, 2000) n"""

# Since version 0.3.0. The masters decide a transaction that has DDL.
CREATE_LEDGER_TABLE = "CREATE TABLE draft (id int PRIMARY KEY, amount int) WITH (tablets = 2)"
LEDGER_ROWS = "INSERT INTO draft SELECT n, n FROM generate_series(1, 100) n"
PREPARED_CHANGES = [
    "UPDATE draft SET amount = amount + 1000 WHERE id IN (1, 2, 3, 4)",
    "INSERT INTO draft SELECT n, -n FROM generate_series(101, 200) n",
    "ALTER TABLE draft RENAME TO ledger",
]


def kill_with_prepared_transaction(cluster, connection):
    """Kills the nodes when the master has committed a transaction that tablets only prepared."""
    for statement in [CREATE_LEDGER_TABLE, LEDGER_ROWS, "BEGIN", *PREPARED_CHANGES]:
        connection.execute(statement)
    cluster.pause_nodes("tserver-0")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(connection.execute, "COMMIT")
        try:
            # If these are too short for the table's routes and the votes, the wait below fails.
            time.sleep(0.3)
            cluster.pause_nodes("master-0")
            cluster.resume_nodes("tserver-0")
            time.sleep(2)
            cluster.pause_nodes("tserver-0")
            cluster.resume_nodes("master-0")
            wait_until(lambda: "ledger" in cluster.run_command("tables").stdout, timeout=30)
        finally:
            cluster.kill_nodes(*NODE_NAMES)
            cluster.stop_cluster()


def archive_cluster(cluster, fixture_name):
    with tarfile.open(FIXTURE_DIRECTORY / f"data-{fixture_name}.tar.xz", "w:xz") as archive:
        for name in NODE_NAMES:
            archive.add(cluster.get_node(name)["data_directory"], name)


def write_fixture(version):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start_cluster(**CLUSTER_OPTIONS)
        try:
            with cluster.open_connection() as connection:
                connection.execute(
                    f"CREATE {CREATE_TABLE} WITH (tablets = 2, history_window = '1s')"
                )
                for statement in CHANGES:
                    connection.execute(statement)
                connection.execute("CREATE VIEW stored_view AS SELECT * FROM stored")
                connection.execute(f"CREATE {CREATE_GENERATED_TABLE} WITH (tablets = 2)")
                connection.execute(GENERATED_ROWS)
                kill_with_prepared_transaction(cluster, connection)
        finally:
            cluster.stop_cluster()
        archive_cluster(cluster, version)


if __name__ == "__main__":
    write_fixture(sys.argv[1])
