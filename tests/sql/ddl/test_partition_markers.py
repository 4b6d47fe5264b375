"""A restore of only a partition's rows fails, because a dump has them as data of its table."""

import subprocess

import pytest
from sql.client_programs import run_program
from sql.statements import try_statement


@pytest.fixture
def dump_events(cluster, session, schema_name, tmp_path):
    """A function that dumps with its flags, and returns the command that restores the dump."""
    session.execute("""
        CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id) WITH (tablets = 1);
        CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20);
        INSERT INTO events VALUES (1), (11)
    """)

    def dump(*flags):
        flags = [flag.format(schema_name) for flag in flags]
        run_program("pg_dump", "-Fc", "-f", tmp_path / "dump", *flags, cluster.get_dsn())
        return ["pg_restore", "-d", cluster.get_dsn(), tmp_path / "dump"]

    return dump


@pytest.mark.parametrize(
    ("dump_flags", "restore_flags"),
    [(["-n{}"], []), (["--table-and-children={}.events", "--inserts"], ["--jobs=2"])],
)
def test_restore_of_only_a_partition_fails(dump_events, session, dump_flags, restore_flags):
    command = dump_events(*dump_flags)
    session.execute("TRUNCATE late")
    result = subprocess.run(
        [*command, "--data-only", "--table=late", *restore_flags], capture_output=True, text=True
    )
    assert result.returncode != 0
    assert 'the rows of partition "late" only as data of table "events"' in result.stderr


@pytest.mark.parametrize("dump_flags", [[], ["--inserts"]])
def test_restore_with_the_table_succeeds(dump_events, session, dump_flags):
    command = dump_events("-n{}", *dump_flags)
    for flags in (
        ["--data-only"],
        ["--data-only", "--jobs=3"],
        ["--data-only", "--table=events", "--table=late", "--single-transaction"],
        ["--clean", "--jobs=3"],
    ):
        session.execute("DELETE FROM events")
        run_program(*command, *flags)
        assert try_statement(session, "TABLE events ORDER BY id") == [(1,), (11,)]


@pytest.mark.parametrize(
    ("flags", "names"),
    [
        (["-n{}"], ["early", "late"]),
        (["-t{}.events", "-t{}.late"], ["late"]),
        (["-n{}", "-T{}.late"], ["early"]),
        (["-t{}.events"], []),
        (["-n{}", "--exclude-table-data={}.events"], []),
        (["-n{}", "--schema-only"], []),
    ],
)
def test_dump_has_markers_only_beside_the_rows(dump_events, flags, names):
    entries = run_program("pg_restore", "--list", dump_events(*flags)[-1]).splitlines()
    assert [entry.split()[-2] for entry in entries if "SEQUENCE" in entry] == names
    assert not [entry for entry in entries if "EXTENSION" in entry]


def test_markers_change_no_definition(dump_events, session, monkeypatch):
    def dump_definitions():
        path = dump_events("-n{}")[-1]
        return run_program("pg_restore", "--schema-only", "--restrict-key=1", "-f-", path)

    session.execute("CREATE SEQUENCE ids; GRANT SELECT ON late TO PUBLIC")
    definitions = dump_definitions()
    monkeypatch.setenv("PGOPTIONS", "-c nyala.dump_tombstones=off")
    assert dump_definitions() == definitions


def test_inserts_of_an_empty_table_are_restored(dump_events, session):
    session.execute("DELETE FROM events")
    run_program(*dump_events("-n{}", "--inserts"), "--data-only")
    assert try_statement(session, "TABLE events") == []
