"""A native transaction or an atomic import fails with SCHEMA_MISMATCH after ADD COLUMN or TRUNCATE.

journal/bug-transaction-on-old-handle.md has the cause.
"""

import signal
import subprocess

import nyala
from cluster_control import BUILD_DIRECTORY, poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

STATEMENTS = [
    "ALTER TABLE t ADD COLUMN a int",
    "ALTER TABLE t ADD COLUMN b text",
    "ALTER TABLE t ADD COLUMN c int DEFAULT 5",
    "ALTER TABLE t ADD COLUMN d jsonb",
    "TRUNCATE t",
]
ROWS = {"id": range(10), "note": ["x"] * 10}


def write_rows(client, table):
    with client.create_transaction() as transaction:
        transaction.upsert(table, ROWS)


def get_read_bytes(process):
    with open(f"/proc/{process.pid}/io") as counters:
        return int(counters.readline().split()[1])


def import_during_add_column(cluster, session):
    path = cluster.scratch_directory / "rows.csv"
    path.write_text("id,note\n" + "".join(f"{row},{row:0100}\n" for row in range(1_000_000)))
    flags = ["--atomic"]
    process = subprocess.Popen(
        [
            BUILD_DIRECTORY / "bin" / "nyala",
            "import",
            "--dir",
            cluster.directory,
            *flags,
            "t",
            path,
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    assert poll_until(lambda: get_read_bytes(process) > 10_000_000)
    process.send_signal(signal.SIGSTOP)
    session.execute("ALTER TABLE t ADD COLUMN e int DEFAULT 0")
    process.send_signal(signal.SIGCONT)
    message = process.communicate(timeout=90)[1]
    return [f"import: {message}"] if process.returncode != 0 else []


@timing_dependent_bug
def test_transaction_on_old_handle(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id bigint PRIMARY KEY, note text)")
    for statement in STATEMENTS:
        client = nyala.connect(cluster.directory)
        table = client.open_table("t")
        write_rows(client, table)
        session.execute(statement)
        try:
            write_rows(client, table)
        except nyala.Error as error:
            failures.append(f"{statement}: {error.code}")
    assert_equal([], failures + import_during_add_column(cluster, session))
