"""A restore guesses no name and no sequence that an old backup of chosen tables lacks."""

import tarfile

import pytest
from compatibility.stored_backups import FIXTURE_PATH, VERSIONS, restore_backup
from process.interchange.table_helpers import assert_rejected
from sql.statements import try_statement


@pytest.fixture(scope="module")
def backup_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("backups")
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(directory, filter="data")
    return directory


@pytest.mark.parametrize("version", VERSIONS)
def test_error_lists_every_missing_argument(cluster, backup_directory, version):
    result = cluster.run_command("restore", backup_directory / f"{version}-tables", check=False)
    assert result.returncode == 1
    assert """--sql-name '"public"."rates.2027"' or --sql-name '"rates"."2027"'""" in result.stderr
    assert ("--sequence 'tickets.id=OPTIONS'" in result.stderr) == (version == "0.2.0")
    assert "tickets" not in cluster.run_command("tables").stdout


@pytest.mark.parametrize(
    ("names", "expected_name"),
    [
        (['public."rates.2027"'], ("public", "rates.2027")),
        (["Rates.*"], ("rates", "2027")),
        (["public.*", 'rates."2027"'], ("rates", "2027")),
    ],
)
def test_table_gets_the_supplied_name(create_cluster, names, expected_name):
    flags = [f"--sql-name={name}" for name in names]
    session = restore_backup(create_cluster, "0.3.0-tables", *flags).open_connection()
    query = "SELECT schemaname, tablename FROM pg_tables WHERE tablename ~ '2027'"
    assert try_statement(session, query) == [expected_name]


@pytest.mark.parametrize(
    ("definition", "expected_identity", "expected_ids"),
    [
        ("tickets.id=generated always increment by 10", "a", [11, 21]),
        ("tickets.id=INCREMENT -2 MAXVALUE 1", "d", [-1, -3]),
        ("tickets.id=MINVALUE 0 MAXVALUE 9 CYCLE RESTART 9", "d", [9, 0]),
        ("*=", "d", [2, 3]),
    ],
)
def test_sequence_gets_the_supplied_options(
    create_cluster, definition, expected_identity, expected_ids
):
    cluster = restore_backup(create_cluster, "0.2.0-tables", "tickets", "--sequence", definition)
    session = cluster.open_connection()
    rows = session.execute("INSERT INTO tickets VALUES (DEFAULT), (DEFAULT) RETURNING id")
    assert [row_id for (row_id,) in rows] == expected_ids
    query = "SELECT attidentity FROM pg_attribute WHERE attrelid = %s::regclass AND attnum = 1"
    assert session.execute(query, ["tickets"]).fetchall() == [(expected_identity,)]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["rates.2027", "--sql-name=public.rates.2027"], "expected SCHEMA.TABLE"),
        (["rates.2027", '--sql-name=rates."20277'], "expected SCHEMA.TABLE"),
        (["rates.2027", "--sql-name=sales.*"], "either"),
        (["rates.2027", "--sql-name=rates.*", "--sql-name=public.*"], "either"),
        (["rates.2027", "--sql-name=rates.*", "--sql-name=public.rates"], "matches nothing"),
        (["tickets", "--sequence=tickets.id"], "expected NAME=OPTIONS"),
        (["tickets", "--sequence=tickets.id=INCREMENT"], "expected NAME=OPTIONS"),
        (["tickets", "--sequence=tickets.id=STEP 10"], "expected NAME=OPTIONS"),
        (["tickets", "--sequence=tickets.id=INCREMENT 1.5"], "expected NAME=OPTIONS"),
        (["tickets", "--sequence=tickets.id=INCREMENT 0"], "nonzero INCREMENT"),
        (["tickets", "--sequence=tickets.id=MAXVALUE 3000000000"], "MINVALUE < MAXVALUE"),
        (["tickets", "--sequence=tickets.id=RESTART 0"], "RESTART between"),
        (["tickets", "--sequence=tickets.id=CYCLE"], "CYCLE requires RESTART"),
        (["tickets", "--sequence=*=", "--sequence=ticket.id=CACHE 2"], "matches nothing"),
    ],
)
def test_invalid_argument_is_rejected(cluster, backup_directory, arguments, expected_message):
    command = ["restore", backup_directory / "0.2.0-tables", *arguments]
    assert_rejected(cluster, command, expected_message)
