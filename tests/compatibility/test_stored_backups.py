"""The objects in the backups of earlier releases keep their names and definitions."""

import pytest
from compatibility.stored_backups import (
    AMBIGUOUS_SEQUENCE_STATEMENTS,
    COLUMNS,
    NAMING_STATEMENTS,
    SEQUENCE_STATEMENTS,
    VERSIONS,
    restore_backup,
    restore_tables,
)
from sql.statements import try_statement


@pytest.mark.parametrize("version", VERSIONS)
def test_tables_with_sequences_accept_rows(create_cluster, version):
    session = restore_tables(create_cluster, version)
    tables = [table for table, column in COLUMNS.items() if column != "int DEFAULT 1"]
    outcomes = {
        table: try_statement(session, f"INSERT INTO {table} DEFAULT VALUES") for table in tables
    }
    assert outcomes == dict.fromkeys(tables, "INSERT 0 1")


@pytest.mark.parametrize("version", VERSIONS)
def test_names_with_dots_are_kept(create_cluster, version):
    query = "SELECT schemaname, tablename FROM pg_tables"
    names = set(try_statement(restore_tables(create_cluster, version), query))
    assert {("public", "rates.2027"), *NAMING_STATEMENTS} - names == set()


@pytest.mark.parametrize(
    "tables",
    [["sales.refunds", "invoices"], ["offers", "quotes"], ["sales.express", "sales.orders"]],
)
def test_sequence_without_a_recorded_owner_stays_shared(create_cluster, tables):
    cluster = restore_backup(create_cluster, "0.2.0", tables[0])
    cluster.run_command("restore", cluster.scratch_directory / "0.2.0", tables[1])
    assert try_statement(cluster.open_connection(), "SELECT count(*) FROM pg_sequences") == [(1,)]


def test_sequence_keeps_its_options(create_cluster):
    query = "SELECT increment_by FROM pg_sequences WHERE sequencename = 'tickets_id_seq'"
    assert try_statement(restore_tables(create_cluster, "0.2.0"), query) == [(10,)]


def test_sequence_without_options_is_bigint(create_cluster):
    session = restore_backup(create_cluster, "0.2.0", "invoices").open_connection()
    assert try_statement(session, "SELECT max_value FROM pg_sequences") == [(2**63 - 1,)]


def test_restarted_sequence_of_a_computed_key_repeats_no_value(create_cluster):
    session = restore_backup(create_cluster, "0.3.0-sequences", "computed").open_connection()
    assert try_statement(session, "INSERT INTO computed DEFAULT VALUES") == "INSERT 0 1"


def read_sequence_options(cluster, tables):
    query = """
        SELECT attidentity, seqtypid, seqstart, seqincrement, seqmin, seqmax, seqcache, seqcycle
        FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_sequence
        WHERE attrelid = %(table)s::text::regclass AND attname = 'id' AND seqrelid = coalesce(
            split_part(pg_get_expr(adbin, adrelid), chr(39), 2),
            pg_get_serial_sequence(%(table)s, 'id'))::regclass"""
    session = cluster.open_connection()
    options = {table: session.execute(query, {"table": table}).fetchone() for table in tables}
    assert all(options.values())
    return options


def test_logged_sequence_options_equal_those_of_a_replay(create_cluster):
    whole = restore_backup(create_cluster, "0.2.0-sequences")
    cluster = restore_backup(create_cluster, "0.2.0-sequences", *SEQUENCE_STATEMENTS)
    session = cluster.open_connection()
    insert = "INSERT INTO {} DEFAULT VALUES RETURNING id"
    values = [session.execute(insert.format(table)).fetchone()[0] for table in SEQUENCE_STATEMENTS]
    assert values == [-4, 8, 53, 13, 2, 101, 2]

    directory = cluster.scratch_directory
    for table in AMBIGUOUS_SEQUENCE_STATEMENTS:
        refusal = cluster.run_command("restore", directory / "0.2.0-sequences", table, check=False)
        assert "restore the whole backup" in refusal.stderr, table
    # A gateway that has started has also corrected the rules at the masters.
    whole.restart_nodes("gateway-0")
    whole.run_command("backup", directory / "replayed", *AMBIGUOUS_SEQUENCE_STATEMENTS)
    cluster.run_command("restore", directory / "replayed")
    tables = SEQUENCE_STATEMENTS | AMBIGUOUS_SEQUENCE_STATEMENTS
    assert read_sequence_options(cluster, tables) == read_sequence_options(whole, tables)


def test_existing_sequence_is_used_unless_another_table_owns_it(create_cluster):
    cluster = restore_backup(create_cluster, "0.2.0", "tickets")
    session = cluster.open_connection()
    session.execute("CREATE TABLE trips (id serial PRIMARY KEY)")
    session.execute("CREATE SEQUENCE quotes_shared_seq START 70")
    cluster.run_command("restore", cluster.scratch_directory / "0.2.0", "old_trips", "quotes")
    assert try_statement(session, "INSERT INTO old_trips DEFAULT VALUES RETURNING id") == [(2,)]
    assert try_statement(session, "INSERT INTO quotes DEFAULT VALUES RETURNING id") == [(70,)]


@pytest.mark.parametrize("version", VERSIONS)
def test_formerly_skipped_objects_do_not_hide_their_successors(create_cluster, version):
    session = restore_backup(create_cluster, version).open_connection()
    expected_outcomes = {
        "SELECT get_region(), get_rate(month => 1), get_limit()": [("north", 2, 2)],
        "SELECT get_fee(), has_table_privilege('analyst', 'staff', 'SELECT')": [(2, False)],
        "TABLE regions": [("NORTH",)],
        "TABLE depots": [],
        "TABLE routes": [(2,)],
        "TABLE zones": [(1,)],
    }
    assert {
        query: try_statement(session, query) for query in expected_outcomes
    } == expected_outcomes


def list_privileged_roles(session, name):
    condition = (
        "has_function_privilege(role, %s, 'EXECUTE')"
        if name.endswith("()")
        else "has_any_column_privilege(role, %s, 'SELECT')"
    )
    query = f"SELECT * FROM unnest(ARRAY['analyst', 'auditor', 'clerk']) role WHERE {condition}"
    return [role for (role,) in session.execute(query, [name])]


@pytest.mark.parametrize("version", VERSIONS)
def test_or_replace_inherits_no_grant_of_a_lost_object(create_cluster, version):
    cluster = restore_backup(create_cluster, version)
    expected_roles = {
        "wages": ["auditor"],
        "bonuses": [],
        "payroll": [],
        "prices": ["analyst"],
        "fares": ["analyst"],
        "get_bonus()": ["clerk"],
        "get_budget()": ["analyst", "clerk"],
        "get_margin()": ["clerk"],
    }
    session = cluster.open_connection()
    assert {name: list_privileged_roles(session, name) for name in expected_roles} == expected_roles
    session.execute("GRANT SELECT ON bonuses TO clerk")
    session.execute("CREATE OR REPLACE VIEW bonuses AS SELECT get_bonus() AS id, 6000 AS amount")
    expected_roles["bonuses"] = ["clerk"]
    cluster.restart_nodes("gateway-0")
    session = cluster.open_connection()
    assert {name: list_privileged_roles(session, name) for name in expected_roles} == expected_roles
