"""The Python client iterates a dict or a string that is given as a column, and writes other rows.

journal/bug-python-column-value-iterated.md has the cause.
"""

from contextlib import suppress

import nyala
import pandas as pd
from known_bugs.marks import assert_equal, deterministic_bug

INITIAL_ROWS = [(0, 400), (1, 500), (2, 600), (12, 700)]


@deterministic_bug
def test_python_column_value_iterated(create_cluster):
    frame = pd.DataFrame({"id": [100, 101], "amount": [7, 8]})
    columns = frame.to_dict()
    keys = {"id": "12"}
    cases = {
        "upsert": (lambda table: table.upsert(columns), [*INITIAL_ROWS, (100, 7), (101, 8)]),
        "delete": (lambda table: table.delete(keys), INITIAL_ROWS[:3]),
    }
    wrong_results = {}
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    client = nyala.connect(cluster.directory)
    for name, (write_rows, expected_rows) in cases.items():
        session.execute(f"CREATE TABLE t_{name} (id bigint PRIMARY KEY, amount bigint)")
        session.cursor().executemany(f"INSERT INTO t_{name} VALUES (%s, %s)", INITIAL_ROWS)
        accepted_rows = INITIAL_ROWS  # A refusal is right if it has no effect.
        with suppress(nyala.Error, TypeError, ValueError):
            write_rows(client.open_table(f"t_{name}"))
            accepted_rows = expected_rows
        rows = session.execute(f"SELECT * FROM t_{name} ORDER BY id").fetchall()
        if rows != accepted_rows:
            wrong_results[name] = rows
    assert_equal({}, wrong_results)
