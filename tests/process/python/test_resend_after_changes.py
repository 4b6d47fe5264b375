"""A producer's resend of applied rows is never reported as not applied."""

import uuid
from datetime import datetime

import nyala
import pytest
from nyala import RowOutcome

TIME = datetime(2027, 1, 1, microsecond=250_000)


@pytest.fixture
def session(cluster):
    schema_name = f"resend_{uuid.uuid4().hex}"
    with cluster.open_connection(options=f"-c search_path={schema_name}") as connection:
        connection.execute(f"CREATE SCHEMA {schema_name}")
        yield connection
        connection.execute(f"DROP SCHEMA {schema_name} CASCADE")


@pytest.fixture
def send_rows(cluster, session):
    """Inserts rows as a restarted producer, and returns the outcomes if that fails."""
    [(schema_name,)] = session.execute("SELECT current_schema")

    def insert_rows(rows):
        table = nyala.connect(cluster.directory).open_table(f"{schema_name}.t")
        try:
            table.create_writer(7).insert(rows, sequence=1)
        except nyala.WriteError as error:
            return set(error.result.counts)
        return None

    return insert_rows


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_reordered_rows_without_key_are_unknown(session, send_rows, is_partitioned):
    if is_partitioned:
        session.execute("CREATE TABLE t (id int NOT NULL, amount int) PARTITION BY RANGE (id)")
        for lower in (0, 10):
            session.execute("SELECT nyala.add_range_partition('t', %s, %s)", [lower, lower + 10])
    else:
        session.execute("CREATE TABLE t (id int, amount int)")
    rows = [{"id": key, "amount": 1} for key in range(20)]
    assert send_rows(rows) is None
    assert send_rows(rows[::-1]) == {RowOutcome.UNKNOWN}
    assert send_rows(rows) is None
    assert send_rows(rows[1:]) == {RowOutcome.NOT_APPLIED}
    assert send_rows([{**row, "amount": 2} for row in rows]) == {RowOutcome.NOT_APPLIED}
    assert session.execute("SELECT sum(amount) FROM t").fetchone() == (20,)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
@pytest.mark.parametrize(
    ("type_name", "value", "statements"),
    [
        ("timestamp(0)", TIME, ["ALTER TABLE t ALTER value TYPE timestamp"]),
        ("numeric(40, 0)", "1.5", ["ALTER TABLE t ALTER value TYPE numeric"]),
        ("int", 1, ["ALTER TABLE t DROP value", "ALTER TABLE t ADD value int"]),
        ("int", 1, ["ALTER TABLE t RENAME value TO former", "ALTER TABLE t ADD value int"]),
        (
            "mood",
            "ok",
            ["ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "ALTER TYPE mood ADD VALUE 'ok'"],
        ),
    ],
)
def test_rows_that_ddl_converts_otherwise_are_unknown(
    session, send_rows, key, type_name, value, statements
):
    session.execute("CREATE TYPE mood AS ENUM ('ok')")
    session.execute(f"CREATE TABLE t (id int {key}, value {type_name}) WITH (tablets = 1)")
    rows = [{"id": 1, "value": value}]
    assert send_rows(rows) is None
    for statement in statements:
        session.execute(statement)
    assert send_rows(rows) == {RowOutcome.UNKNOWN}
    assert session.execute("SELECT count(*) FROM t").fetchone() == (1,)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_rows_that_ddl_does_not_affect_are_delivered(session, send_rows, key):
    session.execute(f"CREATE TABLE t (id int {key}, value timestamp(3)) WITH (tablets = 1)")
    rows = [{"id": 1, "value": TIME}]
    assert send_rows(rows) is None
    session.execute("ALTER TABLE t ALTER value TYPE timestamp, ADD note text")
    assert send_rows(rows) is None
    assert session.execute("SELECT count(*) FROM t").fetchone() == (1,)
