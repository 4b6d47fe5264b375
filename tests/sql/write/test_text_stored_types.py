"""Types that a column stores as text behave as in PostgreSQL."""

import pytest
from sql.write_comparison import fetch_rows

# The first value of each pair is the smaller one. Most text forms sort the other way.
ORDERED_VALUES = {
    "jsonb": ('{"b": 9,  "a": "é"}', '{"a": "é", "b": 10}'),
    "char(4)": ("ab  ", "ab\t"),
    "time(1)": ("9:30:00.26", "23:00"),
    "timetz": ("12:00+05", "10:00-03"),
    "inet": ("9.0.0.1", "10.0.0.0/8"),
    "cidr": ("9/8", "10.1/16"),
    "macaddr": ("08002b010203", "08-00-2B-01-02-0F"),
    "numeric": ("9.500", "1e40"),
    "numeric(50, 2)": ("9.505", "NaN"),
    "numeric(5, -1)": ("94", "105"),
    "interval": ("25 hours", "1 mon -1 day 0.5 sec"),
    "interval day to minute": ("-infinity", "-1 day 00:01:30"),
    "integer[]": ("{9,NULL}", "[0:1][1:1]={{10},{2}}"),
    "varchar(4)[]": ("{}", '{"a,b","NULL",NULL,"\\\\\\""}'),
    "timestamptz[]": ("{1844-03-15 12:00+01}", "{2024-01-02 03:04:05.6+07,NULL}"),
}


@pytest.mark.parametrize("type_name", ORDERED_VALUES)
def test_statements_agree_with_postgres(comparison, type_name):
    low, high = (f"'{value}'" for value in ORDERED_VALUES[type_name])
    comparison.create_table("items", f"id int PRIMARY KEY, value {type_name} DEFAULT {low}")
    rows = ", ".join(f"({key}, {high})" for key in range(10, 20))
    for statement in [
        f"INSERT INTO items VALUES (1, DEFAULT), (2, {high}), (3, NULL) RETURNING *",
        f"INSERT INTO items VALUES {rows}",
        "INSERT INTO items VALUES (4, 'not a value')",
        "COPY items (id) FROM PROGRAM 'echo 5'",
        f"SELECT id FROM items WHERE value = {low} OR value IS NULL",
        "SELECT value FROM items ORDER BY value LIMIT 1",
        "SELECT value, count(value), count(DISTINCT value) FROM items GROUP BY value",
        "SELECT id, value::text, count(*) FROM items GROUP BY id",
        "SELECT count(*) FROM items JOIN items other USING (value)",
        f"UPDATE items SET value = {high} WHERE id = 1 AND value < {high}",
        f"UPDATE items SET value = {low} WHERE id = 2 AND value < {low}",
        f"UPDATE items SET value = {low} WHERE id = 10",
        f"UPDATE items SET value = coalesce(value, {low}) RETURNING old.value, new.value",
        "DELETE FROM items WHERE id > 15 AND value IN (SELECT value FROM items WHERE id = 2)",
        "BEGIN",
        f"ALTER TABLE items ADD added {type_name} DEFAULT {high}",
        "TABLE items",
        "COMMIT",
        "BEGIN",
        "INSERT INTO items VALUES (2) ON CONFLICT (id) DO UPDATE SET added = excluded.value",
        "TABLE items",
        "COMMIT",
    ]:
        comparison.compare_statement(statement)
    comparison.compare_tables()


def test_json_keeps_its_text_and_supports_operators(session):
    session.execute("CREATE TABLE events (id int PRIMARY KEY, original json, document jsonb)")
    text = '{"b": 1.50,  "a": [null]}'
    session.execute("INSERT INTO events VALUES (1, %s, %s)", [text, text])
    session.execute("""UPDATE events SET document = document || '{"c": true}'""")
    query = "SELECT original::text, document::text FROM events WHERE document ->> 'b' = '1.50'"
    assert fetch_rows(session, query) == [(text, '{"a": [null], "b": 1.50, "c": true}')]
