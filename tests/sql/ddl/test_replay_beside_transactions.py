"""The replay of DDL ends no transaction whose locks PostgreSQL would let it keep."""

import nyala
import pytest
from sql.statements import execute_statements, try_statement

WEAKLY_LOCKING_STATEMENTS = [
    "ALTER TABLE t SET (tablets = 4)",
    "ALTER TABLE t SET (history_window = '1 hour')",
    "ALTER TABLE t SET (replication_factor = 1)",
    "ALTER TABLE t VALIDATE CONSTRAINT is_positive",
]


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1);
        INSERT INTO t SELECT id, id FROM generate_series(1, 10) id
    """)
    gateway_pair.owner.execute("ALTER TABLE t ADD CONSTRAINT is_positive CHECK (id > 0) NOT VALID")
    return gateway_pair.owner


def open_cursor(gateway_pair, gateway_index):
    session = gateway_pair.open_session(gateway_index)
    execute_statements(session, "BEGIN", "DECLARE rows CURSOR FOR TABLE t", "FETCH 1 FROM rows")
    return session


def check_cursor_finishes(session):
    assert session.execute("FETCH ALL FROM rows").rowcount == 9
    assert session.execute("SELECT count(*) FROM t").fetchone() == (10,)
    assert try_statement(session, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    "statement",
    [
        *WEAKLY_LOCKING_STATEMENTS,
        "CREATE INDEX ON t (value)",
        "CREATE INDEX CONCURRENTLY ON t (value)",
    ],
)
def test_reader_of_other_gateway_continues(gateway_pair, owner, statement):
    reader = open_cursor(gateway_pair, 1)
    owner.execute(statement)
    check_cursor_finishes(reader)


@pytest.mark.parametrize("statement", WEAKLY_LOCKING_STATEMENTS[:3])
def test_writer_of_other_gateway_commits(gateway_pair, owner, statement):
    writer = gateway_pair.open_session(1)
    execute_statements(writer, "BEGIN", "UPDATE t SET value = value + 1")
    owner.execute(statement)
    execute_statements(writer, "INSERT INTO t VALUES (11, 0)", "COMMIT")
    assert owner.execute("SELECT count(*), sum(value) FROM t").fetchone() == (11, 65)


@pytest.mark.usefixtures("owner")
def test_readers_continue_after_native_tablet_count(two_gateway_cluster, gateway_pair):
    readers = [open_cursor(gateway_pair, gateway_index) for gateway_index in (0, 1)]
    nyala.connect(two_gateway_cluster.directory).set_tablet_count(f"{gateway_pair.name}.t", 4)
    for reader in readers:
        check_cursor_finishes(reader)
