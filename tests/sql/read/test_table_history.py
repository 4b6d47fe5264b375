"""A table serves exactly the snapshots from the commit that gave it its tablets."""

from bisect import bisect_left

import pytest
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_value


@pytest.mark.parametrize(
    "reload",
    [
        "TRUNCATE t; INSERT INTO t VALUES (2)",
        """
        CREATE TABLE next (id bigint PRIMARY KEY); INSERT INTO next SELECT id + 1 FROM t;
        DROP TABLE t; ALTER TABLE next RENAME TO t
        """,
    ],
)
def test_reloaded_table_begins_at_its_commit_timestamp(session, reload):
    execute_statements(
        session, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", reload
    )
    commit_timestamp = int(fetch_value(session, "SHOW nyala.last_commit_timestamp"))
    session.execute("INSERT INTO t SELECT generate_series(3, 30)")
    session.execute(f"SET nyala.snapshot_timestamp = {commit_timestamp}")
    assert try_statement(session, "TABLE t") == [(2,)]
    session.execute(f"SET nyala.snapshot_timestamp = {commit_timestamp - 1}")
    assert try_statement(session, "TABLE t") == "72000"


def test_recreated_table_rejects_the_snapshots_of_its_predecessor(session):
    creation = "CREATE TABLE t (id int PRIMARY KEY)"
    execute_statements(session, creation, "INSERT INTO t VALUES (1)")
    for key in (2, 3):
        timestamp = fetch_value(session, "SHOW nyala.last_commit_timestamp")
        session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
        assert try_statement(session, "TABLE t") == [(key - 1,)]
        execute_statements(session, "RESET nyala.snapshot_timestamp", "DROP TABLE t", creation)
        assert try_statement(session, "TABLE t") == []
        session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
        assert try_statement(session, "TABLE t") == "72000"
        execute_statements(
            session, "RESET nyala.snapshot_timestamp", f"INSERT INTO t VALUES ({key})"
        )


@pytest.mark.parametrize(
    "replacement",
    [
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER TABLE t RENAME TO previous; CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY); DROP TABLE old",
        "CREATE TABLE next (id int PRIMARY KEY); DROP TABLE t; ALTER TABLE next RENAME TO t",
        "BEGIN; ALTER TABLE t RENAME TO previous; COMMIT; CREATE TABLE t (id int PRIMARY KEY)",
    ],
)
def test_replacement_without_writes_rejects_earlier_snapshots(session, replacement):
    execute_statements(session, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    timestamp = fetch_value(session, "SHOW nyala.last_commit_timestamp")
    session.execute(replacement)
    assert try_statement(session, "TABLE t") == []
    session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
    assert try_statement(session, "TABLE t") == "72000"


def test_new_table_rejects_the_last_write_under_a_renamed_tables_name(gateway_pair):
    owner, writer = gateway_pair.owner, gateway_pair.open_session(1)
    creation = "CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)"
    owner.execute(creation)
    for index in range(3):
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        rename = gateway_pair.start_call(owner.execute, f"ALTER TABLE t RENAME TO old_{index}")
        if try_statement(writer, "COMMIT") != "COMMIT":
            pytest.skip("the replay of the rename has ended the transaction first")
        rename.result()
        timestamp = fetch_value(writer, "SHOW nyala.last_commit_timestamp")
        execute_statements(owner, creation, f"SET nyala.snapshot_timestamp = {timestamp}")
        assert try_statement(owner, "TABLE t") == "72000"
        owner.execute("RESET nyala.snapshot_timestamp")


def test_restored_table_rejects_the_snapshots_of_its_load(cluster, session, schema_name, tmp_path):
    execute_statements(session, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.run_command("backup", tmp_path / "backup", f"{schema_name}.t")
    first_timestamp = int(fetch_value(session, "SHOW nyala.last_commit_timestamp"))
    session.execute("DROP TABLE t")
    cluster.run_command("restore", tmp_path / "backup", f"{schema_name}.t")
    assert try_statement(session, "TABLE t") == [(1,)]
    last_timestamp = int(fetch_value(session, "SHOW nyala.last_snapshot_timestamp"))

    def read_table(timestamp):
        session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
        return try_statement(session, "TABLE t")

    timestamps = range(first_timestamp, last_timestamp + 1)
    first_index = bisect_left(
        timestamps, True, key=lambda timestamp: read_table(timestamp) != "72000"
    )
    assert read_table(timestamps[first_index]) == [(1,)]
