"""A statement that PostgreSQL accepts gives 0A000 at worst, and its errors have its SQLSTATEs."""

import pytest
from sql.statements import try_statement


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("ALTER TABLE items ALTER size SET DEFAULT nextval('local_numbers')", "0A000"),
        ("CREATE TABLE labels (id int DEFAULT nextval('local_numbers'))", "0A000"),
        ("CREATE TABLE labels (name varchar(2) DEFAULT 'abc')", "0A000"),
        ("ALTER TABLE items ALTER size SET DEFAULT 1 / 0", "0A000"),
        ("SELECT tableoid FROM items_low", "0A000"),
        ("DELETE FROM items_low AS low WHERE low.xmin = 1", "0A000"),
        ("SELECT absent FROM items_low", "42703"),
        ("SELECT tableoid FROM (SELECT 1)", "42703"),
        ("SELECT setval('numbers', 0)", "22003"),
        ("SELECT setval('numbers', 10, false)", "22003"),
    ],
)
def test_the_sqlstate_of_a_rejected_statement(session, statement, sqlstate):
    session.execute("""
        CREATE TABLE items (id int PRIMARY KEY, size int) PARTITION BY RANGE (id);
        CREATE TABLE items_low PARTITION OF items FOR VALUES FROM (0) TO (10);
        CREATE SEQUENCE numbers MAXVALUE 9; CREATE TEMPORARY SEQUENCE local_numbers
    """)
    assert try_statement(session, statement) == sqlstate
