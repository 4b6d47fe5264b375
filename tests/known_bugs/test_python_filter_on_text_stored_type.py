"""Python filters on char(n), time, timetz, jsonb, macaddr and inet columns return wrong rows.

journal/bug-python-filter-on-text-stored-type.md has the cause.
"""

import datetime

import nyala
from known_bugs.marks import assert_equal, deterministic_bug

ROW = {
    "id": 1,
    "code": "ab",
    "start_time": datetime.time(9, 30, 0, 500000),
    "zoned_time": datetime.time(9, 30, tzinfo=datetime.UTC),
    "document": '{"a":1}',
    "mac": "08:00:2B:01:02:03",
    "address": "10.0.0.9",
}
FILTERS = [
    *((name, "==", value) for name, value in ROW.items()),
    ("code", "!=", "ab"),
    ("start_time", ">", "9:00"),
    ("start_time", ">", "09:00 PM"),
    ("address", "<", "10.0.0.100"),
]
CONTROL_FILTERS = [
    ("code", "==", "ab   "),
    ("start_time", "==", "09:30:00.5"),
    ("start_time", ">", "09:00:00"),
]


@deterministic_bug
def test_python_filter_on_text_stored_type(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, code char(5), start_time time, zoned_time timetz,"
        " document jsonb, mac macaddr, address inet)"
    )
    table = nyala.connect(cluster.directory).open_table("t")
    table.upsert([ROW])
    differences = []
    for column, operator, operand in FILTERS:
        condition = f"{column} {operator.replace('==', '=')} '{operand}'"
        expected_count = session.execute(f"SELECT count(*) FROM t WHERE {condition}").fetchone()[0]
        try:
            row_count = table.scan("id", [(column, operator, operand)]).read_all().num_rows
        except nyala.Error:
            continue  # A refusal is right.
        if row_count != expected_count:
            differences.append(f"{condition}: sql={expected_count} python={row_count}")
    assert_equal([], differences)
