"""Where a lock would make PostgreSQL's writer wait, no acknowledged write is lost."""

import pytest
from sql.statements import execute_statements, try_statement

COPY = "INSERT INTO archive SELECT id, value FROM t"
RELOAD = "INSERT INTO t TABLE source"
ALTER_COMMANDS = [
    "ADD note text",
    "ADD IF NOT EXISTS value int",
    "ALTER id SET NOT NULL",
    "DISABLE TRIGGER ALL",
    "DROP CONSTRAINT IF EXISTS missing",
    "DROP IF EXISTS missing",
    "ENABLE ROW LEVEL SECURITY",
]
MIGRATIONS = [
    *([f"ALTER TABLE t {command}", COPY] for command in ALTER_COMMANDS),
    ["CREATE POLICY everyone ON t USING (true)", COPY],
    ["CREATE INDEX ON t (value)", COPY],
    ["CREATE OR REPLACE VIEW inner_view AS TABLE archive", COPY],
    ["CREATE OR REPLACE VIEW outer_view AS TABLE archive", COPY],
    ["ALTER VIEW outer_view RENAME TO retired", COPY],
    ["DROP VIEW outer_view", COPY],
    ["TRUNCATE t", RELOAD],
    ["TRUNCATE t", f"{RELOAD} EXCEPT TABLE source"],
    ["TRUNCATE t", "TABLE source", "INSERT INTO t VALUES (1, 1)"],
    ["DROP TABLE t CASCADE", "CREATE TABLE t AS TABLE source"],
]


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE TABLE source (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE TABLE archive (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE VIEW inner_view AS TABLE t; CREATE VIEW outer_view AS TABLE inner_view;
        INSERT INTO t VALUES (1, 1); INSERT INTO source VALUES (1, 1)
    """)
    return gateway_pair.owner


@pytest.mark.parametrize("writer", ["gateway", "native", None])
@pytest.mark.parametrize("statements", MIGRATIONS, ids="; ".join)
def test_migration_fails_only_after_concurrent_write(gateway_pair, owner, statements, writer):
    execute_statements(owner, "BEGIN", *statements)
    if writer == "gateway":
        gateway_pair.open_session(1).execute("INSERT INTO outer_view VALUES (2, 2)")
    elif writer == "native":
        gateway_pair.open_table("t").insert({"id": [2], "value": [2]})
    assert try_statement(owner, "COMMIT") == ("40001" if writer else "COMMIT")


@pytest.mark.parametrize(
    "statement", ["TRUNCATE t", "ALTER TABLE t DISABLE TRIGGER ALL", "DROP VIEW outer_view"]
)
def test_rolled_back_lock_causes_no_conflict(gateway_pair, owner, statement):
    execute_statements(owner, "BEGIN", "SAVEPOINT s", statement, "ROLLBACK TO s", COPY)
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (2, 2)")
    assert try_statement(owner, "COMMIT") == "COMMIT"
