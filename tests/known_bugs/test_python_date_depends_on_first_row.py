"""In a Python write to a date column, the first row's time zone changes the dates of the other
rows.

journal/bug-python-date-depends-on-first-row.md has the cause.
"""

import datetime
import zoneinfo

import nyala
from known_bugs.marks import assert_equal, deterministic_bug

DAY = datetime.date(2024, 3, 5)
ROWS = [
    {
        "id": 1,
        "due": datetime.datetime(2024, 3, 5, 12, tzinfo=zoneinfo.ZoneInfo("America/New_York")),
    },
    {"id": 2, "due": DAY},
    {"id": 3, "due": datetime.datetime(2024, 3, 5, 2, tzinfo=datetime.UTC)},
]


@deterministic_bug
def test_python_date_depends_on_first_row(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, due date)")
    table = nyala.connect(cluster.directory).open_table("t")
    try:
        for rows in [ROWS]:
            table.upsert(rows)
    except (nyala.Error, TypeError, ValueError):
        assert_equal([], session.execute("SELECT id FROM t").fetchall())
        return  # A refusal is right.
    assert_equal(
        [str(DAY)] * len(ROWS),
        [due for (due,) in session.execute("SELECT due::text FROM t ORDER BY id")],
    )
