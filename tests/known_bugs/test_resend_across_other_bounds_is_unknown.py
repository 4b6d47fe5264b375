"""A large resend is unknown after its ranges were created again with other bounds.

journal/bugs/open/resend-across-other-bounds-is-unknown.md has the cause.
"""

import nyala
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_resend_across_other_bounds_is_unknown(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (id int, day int, body text, PRIMARY KEY (id, day)) "
        "PARTITION BY RANGE (day) WITH (tablets = 1)"
    )
    rows = [{"id": index, "day": index % 2, "body": "x" * 1000} for index in range(3000)]

    def send_rows():
        table = nyala.connect(cluster.directory).open_table("events")
        try:
            table.create_writer(1).upsert(rows, sequence=1)
        except nyala.WriteError as error:
            return error.code
        return None

    session.execute("SELECT nyala.add_range_partition('events', 0, 2)")
    assert send_rows() is None
    session.execute("SELECT nyala.drop_range_partition('events', 0, 2)")
    session.execute("SELECT nyala.add_range_partition('events', 0, 1)")
    session.execute("SELECT nyala.add_range_partition('events', 1, 2)")
    error_code = send_rows()
    assert session.execute("SELECT count(*) FROM events").fetchone() == (0,)
    assert_equal(None, error_code)
