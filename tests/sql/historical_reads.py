"""The objects and the two ways of reading that the tests of historical reads share."""

from contextlib import contextmanager

from sql.statements import try_statement
from sql.write_comparison import fetch_value


@contextmanager
def create_objects(gateway_pair):
    """Creates the tables t and u, and a second schema and role.

    Yields a function that runs statements, in which {name} and {other} are the schemas or roles.
    """

    def run_ddl(statements):
        name = gateway_pair.name
        gateway_pair.owner.execute(statements.format(name=name, other=f"{name}_other"))

    run_ddl("""
        CREATE SCHEMA {other}; CREATE ROLE {other}; GRANT USAGE ON SCHEMA {name} TO PUBLIC;
        CREATE TABLE t (id int PRIMARY KEY, price int, cost int) WITH (tablets = 1);
        CREATE TABLE u (id int PRIMARY KEY, price int, cost int) WITH (tablets = 1);
        INSERT INTO t VALUES (1, 111, 11); INSERT INTO u VALUES (1, 222, 22)
    """)
    yield run_ddl
    run_ddl("DROP SCHEMA {other} CASCADE")


def take_timestamp(session):
    session.execute("SELECT FROM t")
    return int(fetch_value(session, "SHOW nyala.last_snapshot_timestamp"))


def export_snapshot(session):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    return fetch_value(session, "SELECT pg_export_snapshot()")


def import_snapshot(session, identifier):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute(f"SET TRANSACTION SNAPSHOT '{identifier}'")
    return session


def read_with_setting(session, timestamp, query):
    session.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
    outcome = try_statement(session, query)
    session.execute("RESET nyala.snapshot_timestamp")
    return outcome


def read_with_import(session, timestamp, query):
    """Uses the identifier that another gateway would have exported at `timestamp`."""
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute(f"SET TRANSACTION SNAPSHOT '00000001-00000001-1-{1:016X}-{timestamp:016X}'")
    outcome = try_statement(session, query)
    # The driver would run DEALLOCATE ALL after a rollback.
    session.pgconn.exec_(b"ROLLBACK")
    return outcome


READERS = read_with_setting, read_with_import
