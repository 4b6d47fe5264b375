"""The Python client stores other values than it was given, instead of refusing them.

journal/bug-python-invalid-values-stored.md has the cause.
"""

import numpy as np
import nyala
import pandas as pd
from known_bugs.marks import assert_equal, deterministic_bug

BINARY_KEYS = [b"\x01\x00\x02", b"\x01\x00\x03"]
DURATIONS = pd.Series(pd.to_timedelta([5], unit="min"))
# The type, the keys, and the rows that are right besides a refusal.
CASES = [
    ("uuid", ["SHIPMENT-0000042"], None),
    ("bytea", np.array(BINARY_KEYS), [("\\x010002",), ("\\x010003",)]),
    ("bigint", DURATIONS.astype("category"), None),
]


@deterministic_bug
def test_python_invalid_values_stored(create_cluster):
    wrong_rows = {}
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    client = nyala.connect(cluster.directory)
    for type_name, keys, expected_rows in CASES:
        session.execute(f"CREATE TABLE t_{type_name} (id {type_name} PRIMARY KEY, n int)")
        try:
            client.open_table(f"t_{type_name}").upsert({"id": keys, "n": range(len(keys))})
        except (nyala.Error, TypeError, ValueError):
            continue
        rows = session.execute(f"SELECT id::text FROM t_{type_name} ORDER BY 1").fetchall()
        if rows != expected_rows:
            wrong_rows[type_name] = rows
    assert_equal({}, wrong_rows)
