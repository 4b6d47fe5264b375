"""A floating-point key keeps the sign of a zero, and both zeros are one key."""

import pytest
from sql.statements import compare_queries
from sql.write_comparison import fetch_rows

READ_ROWS = "SELECT t::text FROM t ORDER BY x, n, y"
UPSERT = "INSERT INTO t VALUES ('{0}', 1, '{0}', 5) ON CONFLICT (x, n, y) DO UPDATE SET {1}"
WRITES = [
    "INSERT INTO t VALUES ('-0', 1, 0, 1), (0, 2, '-0', 2), (1, 3, '-0', 3), (0, 4, 0, 4)",
    "INSERT INTO t VALUES ('-0', 5, '-0', 0) RETURNING t::text",
    "INSERT INTO t VALUES (0, 1, '-0', 0) ON CONFLICT DO NOTHING",
    UPSERT.format("0", "value = excluded.value"),
    UPSERT.format("0", "value = excluded.value RETURNING x::text"),
    UPSERT.format("0", "x = excluded.x"),
    UPSERT.format("-0", "y = excluded.y, value = t.value + 1 WHERE t.value < 100"),
    UPSERT.format("-0", "x = excluded.x, y = t.y RETURNING old::text, new::text"),
    "UPDATE t SET value = 7 WHERE x = 0 AND n = 1 AND y = 0",
    "UPDATE t SET y = -y RETURNING y::text IS NULL",
    "UPDATE t SET x = x",
    "UPDATE t SET x = '-0' WHERE n = 4",
    "DELETE FROM t WHERE x = 0 AND n = 5 AND y = 0 RETURNING t::text",
    "INSERT INTO t VALUES (0, 5, '-0', 0)",
    "DELETE FROM t WHERE n = 5",
    "INSERT INTO t VALUES ('-0', 5, 0, 0) ON CONFLICT DO NOTHING RETURNING t::text",
]
QUERIES = [
    "SELECT x::text, y::text, count(*) FROM t GROUP BY x, n, y ORDER BY n",
    "SELECT x::text, y::text FROM t WHERE x = 0 AND n = 5 AND y = '-0'",
    "SELECT DISTINCT x::text FROM t WHERE x IN (0, 1) ORDER BY 1",
    "SELECT x::text FROM (SELECT DISTINCT x FROM t WHERE n = 5) s",
    "SELECT min(x)::text, max(x)::text FROM t WHERE n = 5",
    "SELECT n FROM t WHERE x >= 0 AND x <= '-0' ORDER BY x, n LIMIT 3",
    "SELECT a.x::text, b.x::text FROM t a JOIN t b USING (x) ORDER BY a.n, b.n",
    "SELECT b.x::text, count(*) FROM t a JOIN t b ON (b.x, b.n, b.y) = (a.y, a.n, a.y) "
    "GROUP BY 1 ORDER BY 1",
]


@pytest.mark.parametrize("type_name", ["real", "float8"])
@pytest.mark.parametrize("start", ["SELECT", "BEGIN", "SET nyala.atomic_commit = off"])
def test_results_equal_those_of_postgresql(open_session, type_name, start):
    definition = f"""CREATE TABLE t (x {type_name}, n int, y {type_name}, value int,
                                     PRIMARY KEY (x, n, y), CHECK (value < 50 OR x::text = '0'))"""
    statements = [start, *(statement for write in WRITES for statement in (write, READ_ROWS))]
    statements += [*QUERIES, "COMMIT", READ_ROWS, *QUERIES]
    statements += [
        "INSERT INTO t VALUES (0, 5, 0, 0)",
        "UPDATE t SET value = 50 WHERE x = 0 AND n = 5 AND y = 0",
        "INSERT INTO t VALUES (0, 5, 0, 50) ON CONFLICT (x, n, y) DO UPDATE "
        "SET value = excluded.value",
    ]
    for check in ("x::text = '0'", "x > 0"):
        setup = ["DROP TABLE IF EXISTS t", definition.replace("x::text = '0'", check)]
        expected, actual = compare_queries(open_session, setup, statements)
        assert list(zip(statements, actual, strict=True)) == list(
            zip(statements, expected, strict=True)
        )


def test_copy_and_restart_keep_the_sign(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE t (n int, x float8, PRIMARY KEY (n, x))")
        with session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{'0' if n % 4 else '-0'}\n" for n in range(400000)))
        count_signs = "SELECT x::text, count(*) FROM t GROUP BY 1 ORDER BY 2"
        assert fetch_rows(session, count_signs) == [("-0", 100000), ("0", 300000)]
        cluster.kill_nodes("tserver-0")
        cluster.start_nodes("tserver-0")
        assert fetch_rows(session, count_signs) == [("-0", 100000), ("0", 300000)]
