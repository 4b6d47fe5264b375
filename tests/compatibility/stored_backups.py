"""Writes a fixture with backups of versions 0.2.0 and 0.3.0, and restores their tables.

In tests/: `python -m compatibility.stored_backups BUILD_OF_0_2_0 BUILD_OF_0_3_0`.
"""

import sys
import tarfile
import tempfile
from itertools import chain
from pathlib import Path

import cluster_control
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY
from sql.statements import execute_statements

FIXTURE_PATH = FIXTURE_DIRECTORY / "backups.tar.xz"
VERSIONS = ["0.2.0", "0.3.0"]

# The definition of each table's only column. Each table has one row with the default.
COLUMNS = {
    'public."sales.2027"': "serial",
    '"sales.eu".orders': "serial",
    "sales.orders": "serial",
    "sales.refunds": "int DEFAULT nextval('public.numbers')",
    'public."rates.2027"': "int DEFAULT 1",
    "invoices": "int DEFAULT nextval('numbers')",
    "sales.express": "int DEFAULT nextval('sales.orders_id_seq')",
    "quotes": "int DEFAULT nextval('quotes_shared_seq')",
    "offers": "int DEFAULT nextval('quotes_shared_seq')",
    "tickets": "int GENERATED ALWAYS AS IDENTITY (INCREMENT 10)",
}

# The statements that give each table its name.
NAMING_STATEMENTS = {
    ("fleet.eu", "trucks"): ['CREATE TABLE "fleet.eu".trucks {}'],
    ("fleet.eu", "vans.old"): ['CREATE TABLE "fleet.eu"."vans.old" {}'],
    ("public", "fees.2027"): ["CREATE TABLE fees {}", 'alter table fees rename to "fees.2027"'],
    ("sales", "tolls.2027"): [
        'CREATE TABLE "tolls.2027" {}',
        'ALTER TABLE "tolls.2027" SET SCHEMA sales',
    ],
    ("sales", "notes"): ['CREATE TABLE /* "sales.notes" */ sales.notes {}'],
    ("sales", "bids"): [
        """CREATE TABLE sales.bids {}; COMMENT ON TABLE sales.bids IS 'The table "sales.bids".'"""
    ],
    ("sales", "deals"): [
        'CREATE TABLE "sales.deals" {}; ALTER TABLE "sales.deals" RENAME TO deals;'
        " ALTER TABLE deals SET SCHEMA sales"
    ],
    ("public", "fuel.2027"): [
        'CREATE TABLE "fuel.2027" {}',
        'DROP TABLE "fuel.2027"; CREATE TABLE /* a /* nested */ comment */ "fuel.2027" {}',
    ],
    ("public", "tax.2027"): [
        'CREATE TABLE "tax.2027" {}',
        'CREATE TABLE tax {}; DROP TABLE "tax.2027"; ALTER TABLE tax RENAME TO --\n"tax.2027"',
    ],
    ("sales", "leads"): [
        'CREATE TABLE "sales.leads" {}',
        'ALTER TABLE "sales.leads" RENAME TO leads; ALTER TABLE leads SET SCHEMA sales',
    ],
}

# The replay of those versions skips these, so that a restart frees the names.
SKIPPED_STATEMENTS = [
    "CREATE FUNCTION get_region() RETURNS int SET role = postgres RETURN 1",
    "CREATE FUNCTION get_rate(day int) RETURNS int SET role = postgres RETURN 1",
    "CREATE FUNCTION get_limit() RETURNS int SET role = postgres RETURN 1",
    *(
        f"CREATE VIEW {name} AS SELECT get_region()"
        for name in ("regions", "depots", "routes", "zones")
    ),
    "CREATE FUNCTION get_fee() RETURNS int SET role = postgres RETURN 1",
    "CREATE VIEW staff AS SELECT get_limit() AS id; GRANT SELECT ON staff TO analyst",
    *(
        f"CREATE FUNCTION {name}() RETURNS int SET role = postgres RETURN 1;"
        f"GRANT EXECUTE ON FUNCTION {name} TO analyst, clerk WITH GRANT OPTION"
        for name in ("get_bonus", "get_budget", "get_margin")
    ),
    "REVOKE ALL ON FUNCTION get_budget, get_margin FROM PUBLIC",
    *(
        f"CREATE VIEW {name} AS SELECT get_bonus() AS id;"
        f"GRANT SELECT ON {name} TO analyst; GRANT SELECT (id) ON {name} TO clerk"
        for name in ("wages", "bonuses")
    ),
    "CREATE VIEW payroll AS TABLE wages; ALTER VIEW payroll OWNER TO analyst",
    "CREATE VIEW prices AS SELECT 1 AS id; GRANT SELECT ON prices TO analyst",
    "CREATE OR REPLACE VIEW prices AS SELECT get_bonus() AS id",
    "CREATE VIEW fares AS SELECT get_bonus() AS id; GRANT SELECT ON fares TO analyst;"
    "CREATE OR REPLACE VIEW fares AS SELECT get_bonus() + 1 AS id",
]
LATER_STATEMENTS = [
    *(
        f"CREATE OR REPLACE FUNCTION {name}() RETURNS int SET role = postgres RETURN 2"
        for name in ("get_bonus", "get_budget", "get_margin")
    ),
    "GRANT EXECUTE ON FUNCTION get_bonus, get_margin TO clerk",
    "REVOKE ALL ON FUNCTION get_bonus, get_margin FROM PUBLIC",
    *(
        f"CREATE OR REPLACE VIEW {name} AS SELECT 1 AS id, 5000 AS amount"
        for name in ("wages", "payroll", "prices")
    ),
    "CREATE OR REPLACE VIEW bonuses AS SELECT get_bonus() AS id, 5000 AS amount",
    "GRANT SELECT ON wages TO auditor",
    "CREATE OR REPLACE VIEW wages AS SELECT 2 AS id, 5000 AS amount",
    "SET ROLE analyst; CREATE OR REPLACE FUNCTION get_fee() RETURNS int RETURN 2; RESET ROLE",
    "CREATE VIEW staff AS SELECT 1 AS id, 5000 AS salary",
    "CREATE FUNCTION get_region() RETURNS text RETURN 'north'",
    "CREATE OR REPLACE FUNCTION get_rate(month int) RETURNS int RETURN 2",
    "CREATE FUNCTION draft() RETURNS int RETURN 2; ALTER FUNCTION draft RENAME TO get_limit",
    "CREATE VIEW regions AS SELECT upper(get_region())",
    "CREATE TABLE depots (id int PRIMARY KEY) WITH (tablets = 1)",
    "CREATE VIEW draft AS SELECT 2; ALTER VIEW draft RENAME TO routes",
]


def restore_tables(create_cluster, version):
    return restore_backup(create_cluster, version, "--tables-only").open_connection()


def restore_backup(create_cluster, version, *flags):
    """Returns a new cluster with that version's backup."""
    cluster = create_cluster(masters=1, tservers=1)
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(cluster.scratch_directory, filter="data")
    cluster.run_command("restore", cluster.scratch_directory / version, *flags)
    return cluster


def write_backup(directory):
    cluster = cluster_control.Cluster(directory / "cluster")
    try:
        cluster.start_cluster(**CLUSTER_OPTIONS)
        session = cluster.open_connection()
        session.execute('CREATE SCHEMA sales; CREATE SCHEMA "sales.eu"; CREATE SEQUENCE numbers')
        execute_statements(
            session,
            "CREATE SEQUENCE quotes_shared_seq",
            "CREATE TABLE trips (id serial PRIMARY KEY) WITH (tablets = 1)",
            "INSERT INTO trips DEFAULT VALUES",
            "ALTER TABLE trips RENAME TO old_trips",
            "CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO analyst",
            "CREATE ROLE auditor; CREATE ROLE clerk",
        )
        for table, column in COLUMNS.items():
            execute_statements(
                session,
                f"CREATE TABLE {table} (id {column} PRIMARY KEY) WITH (tablets = 1)",
                f"INSERT INTO {table} DEFAULT VALUES",
            )
        session.execute('CREATE SCHEMA "fleet.eu"')
        for statement in chain.from_iterable(NAMING_STATEMENTS.values()):
            session.execute(statement.format("(id int PRIMARY KEY) WITH (tablets = 1)"))
        execute_statements(session, *SKIPPED_STATEMENTS)
        cluster.stop_nodes("gateway-0")
        cluster.start_nodes("gateway-0")
        execute_statements(cluster.open_connection(), *LATER_STATEMENTS)
        cluster.run_command("backup", directory / "backup")
        cluster.run_command("backup", directory / "tables", "rates.2027")
    finally:
        cluster.stop_cluster()


def write_fixture(*build_directories):
    with tarfile.open(FIXTURE_PATH, "w:xz") as archive:
        for version, build_directory in zip(VERSIONS, build_directories, strict=True):
            cluster_control.BUILD_DIRECTORY = Path(build_directory)
            with tempfile.TemporaryDirectory() as directory:
                write_backup(Path(directory))
                archive.add(Path(directory, "backup"), version)
                archive.add(Path(directory, "tables"), f"{version}-tables")


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
