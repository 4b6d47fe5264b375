"""The Python client truncates nanoseconds of a pandas Timestamp object or a Polars Series.

journal/bug-python-nanoseconds-truncated.md has the cause.
"""

import nyala
import pandas as pd
import polars as pl
from known_bugs.marks import assert_equal, deterministic_bug

TIMES = pd.to_datetime(["2024-01-01 00:00:00.000000100", "2024-01-01 00:00:00.000000900"])
FRAME = pd.DataFrame({"event_time": TIMES, "reading": [1, 2]})


@deterministic_bug
def test_python_nanoseconds_truncated(create_cluster):
    records = FRAME.to_dict("records")
    polars_columns = pl.from_pandas(FRAME).to_dict()
    operand = TIMES[1]
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (event_time timestamp PRIMARY KEY, reading int)")
    table = nyala.connect(cluster.directory).open_table("t")
    calls = {
        "upsert of records": lambda: table.upsert(records).counts,
        "upsert of Polars series": lambda: table.upsert(polars_columns).counts,
        "filter >=": lambda: table.scan((), [("event_time", ">=", operand)]).read_all().to_pylist(),
        "delete of records": lambda: table.delete(records).counts,
    }
    accepted_calls = {}
    for name, call in calls.items():
        session.execute(
            "INSERT INTO t VALUES ('2024-01-01', 0)"
            " ON CONFLICT (event_time) DO UPDATE SET reading = 0"
        )
        try:
            accepted_calls[name] = call()
        except nyala.Error:
            pass
    assert_equal({}, accepted_calls)
