"""A frame with nanoseconds in a timestamp column that is not a key is refused instead of rounded.

journal/bug-python-refuses-nanosecond-values.md has the cause.
"""

import nyala
import pandas as pd
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_python_refuses_nanosecond_values(create_cluster):
    times = pd.to_datetime(["2024-01-01 00:00:00.123456789"])
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, precise timestamp, coarse timestamp(0))")
    try:
        nyala.connect(cluster.directory).open_table("t").upsert(
            pd.DataFrame({"id": [1], "precise": times, "coarse": times})
        )
    except nyala.Error as error:
        print(error)
    assert_equal(
        [("2024-01-01 00:00:00.123457", "2024-01-01 00:00:00")],
        session.execute("SELECT precise::text, coarse::text FROM t").fetchall(),
    )
