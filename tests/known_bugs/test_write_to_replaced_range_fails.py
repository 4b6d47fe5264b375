"""Writes that fail after their range was replaced by ranges with other bounds.

journal/bugs/open/write-to-replaced-range-fails.md has the causes.
"""

import nyala
import pytest
from known_bugs.marks import assert_equal, deterministic_bug

ROWS = [{"id": index, "day": index % 2, "body": "x" * 1000} for index in range(3000)]


def commit_rows(client, table):
    with client.create_transaction() as transaction:
        transaction.upsert(table, ROWS[:2])


def send_large_sequence(client, table):
    table.create_writer(1).upsert(ROWS, sequence=1)


@deterministic_bug
@pytest.mark.parametrize("write_rows", [commit_rows, send_large_sequence])
def test_write_to_replaced_range_fails(create_cluster, write_rows):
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
        write_rows(client, table)
    except nyala.Error as error:
        error_code = error.code
    assert_equal(None, error_code)
