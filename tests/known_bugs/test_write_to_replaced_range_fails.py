"""Writes that fail after their range was replaced by ranges with other bounds.

journal/bugs/open/write-to-replaced-range-fails.md has the causes.
"""

import nyala
from known_bugs.marks import assert_equal, deterministic_bug

ROWS = [{"id": index, "day": index % 2, "body": "x" * 1000} for index in range(3000)]


@deterministic_bug
def test_large_sequence_to_replaced_range_fails(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (id int, day int, body text, PRIMARY KEY (id, day)) "
        "PARTITION BY RANGE (day) WITH (tablets = 1)"
    )
    session.execute("SELECT nyala.add_range_partition('events', -1, 0)")
    session.execute("SELECT nyala.add_range_partition('events', 0, 2)")
    client = nyala.connect(cluster.directory)
    table = client.open_table("events")
    session.execute("SELECT nyala.drop_range_partition('events', 0, 2)")
    session.execute("SELECT nyala.add_range_partition('events', 0, 1)")
    session.execute("SELECT nyala.add_range_partition('events', 1, 2)")
    error_code = None
    try:
        table.create_writer(1).upsert(ROWS, sequence=1)
    except nyala.Error as error:
        error_code = error.code
    assert_equal(None, error_code)
