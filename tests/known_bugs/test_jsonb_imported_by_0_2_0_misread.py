"""jsonb and char(n) values that 0.2.0 imported give right answers in 0.2.0, and wrong ones after
the upgrade: `->>` returns NULL, `@>` matches nothing, and equal char(n) values form two groups.

journal/bug-jsonb-imported-by-0-2-0-misread.md has the cause.
"""

import csv
import os
from pathlib import Path

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, deterministic_bug

IMPORTED_ROW = (1, '{"depot":"riga"}', "LV")
QUERIES = [
    "SELECT id FROM events WHERE payload ->> 'depot' = 'riga' ORDER BY id",
    """SELECT count(*) FROM events WHERE payload @> '{"depot": "riga"}'""",
    "SELECT count(*) FROM events GROUP BY country",
]


def run_queries(cluster):
    with cluster.open_connection() as session:
        return [session.execute(query).fetchall() for query in QUERIES]


@deterministic_bug
def test_jsonb_imported_by_0_2_0_misread(create_cluster):
    cluster = create_cluster(masters=1, build_directory=Path(os.environ["NYALA_0_2_0_BUILD"]))
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE events (id int PRIMARY KEY, payload jsonb, country char(3))")
        session.execute("""INSERT INTO events VALUES (2, '{"depot":"riga"}', 'LV')""")
    csv_path = cluster.scratch_directory / "events.csv"
    with csv_path.open("w", newline="") as csv_file:
        csv.writer(csv_file).writerows([("id", "payload", "country"), IMPORTED_ROW])
    cluster.run_command("import", "--ignore-sql-rules", "events", csv_path)
    expected = run_queries(cluster)
    assert expected == [[(1,), (2,)], [(2,)], [(2,)]], expected
    cluster.run_command("cluster", "stop")
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("cluster", "start")
    assert_equal(expected, run_queries(cluster))
