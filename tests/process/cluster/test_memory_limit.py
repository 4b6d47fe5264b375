"""The peak resident size of real tablet servers stays within --memory-limit."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import read_peak_resident_bytes

MEBIBYTE = 1 << 20


class LimitedCluster:
    def __init__(self, create_cluster, limit_mib, tserver_count=1):
        self.limit_bytes = limit_mib * MEBIBYTE
        self.cluster = create_cluster(
            masters=1, tservers=tserver_count, memory_limit=self.limit_bytes
        )
        self.dsn = self.cluster.get_dsn()
        self.servers = [
            node for node in self.cluster.get_status()["nodes"] if node["role"] == "tserver"
        ]

    def run_query(self, query):
        with self.cluster.open_connection() as connection:
            cursor = connection.execute(query)
            return cursor.fetchall() if cursor.description else None

    def run_queries(self, queries, session_count):
        with ThreadPoolExecutor(session_count) as pool:
            return list(pool.map(self.run_query, queries))

    def check_peak(self, phase):
        """Fails also if a server has exited."""
        peaks = [read_peak_resident_bytes(server["pid"]) for server in self.servers]
        print(
            f"{phase}: peaks {[round(peak / self.limit_bytes, 2) for peak in peaks]} of the limit"
        )
        assert max(peaks) <= self.limit_bytes, phase


def select_text(row_expression, size_bytes):
    """SQL for a text of about size_bytes that is distinct for each value of row_expression."""
    return f"repeat(md5(({row_expression})::text), {size_bytes // 32})"


def load_rows(limited, row_count, value_bytes, batch_row_count, session_count=4):
    statements = [
        f"INSERT INTO t SELECT id, {select_text('id', value_bytes)}"
        f" FROM generate_series({first}, {min(first + batch_row_count, row_count) - 1}) id"
        for first in range(0, row_count, batch_row_count)
    ]
    limited.run_queries(statements, session_count)


@pytest.mark.parametrize("key_column", ["id", "k"])
@pytest.mark.parametrize(("limit_mib", "row_count"), [(256, 200_000), (1024, 600_000)])
def test_concurrent_scans_of_long_values(create_cluster, limit_mib, row_count, key_column):
    limited = LimitedCluster(create_cluster, limit_mib)
    limited.run_query(f"CREATE TABLE t (id int, k text, PRIMARY KEY ({key_column}))")
    load_rows(limited, row_count, 1000, 5000)
    limited.check_peak("load")
    for query, expected in [
        ("SELECT count(md5(k)) FROM t", [(row_count,)]),
        ("SELECT count(*) FROM t WHERE upper(k || 'x') LIKE '%X'", [(row_count,)]),
    ]:
        assert limited.run_queries([query] * 12, 12) == [expected] * 12
        limited.check_peak(query)


@pytest.mark.parametrize("limit_mib", [256, 1024])
def test_large_aggregation_states_and_responses(create_cluster, limit_mib):
    limited = LimitedCluster(create_cluster, limit_mib)
    row_count = 1000 * limit_mib
    limited.run_query("CREATE TABLE t (id int PRIMARY KEY, k text)")
    load_rows(limited, row_count, 1000, 5000)
    limited.check_peak("load")
    # These states have about 3%, 8% and 20% of the limit. The last must spill or fall back.
    for group_count in (row_count // 32, row_count // 12, row_count // 5):
        groups = f"SELECT count(*) n FROM t WHERE id < {group_count} GROUP BY k"
        query = f"SELECT count(*), sum(n) FROM ({groups}) g"
        assert limited.run_queries([query] * 6, 6) == [[(group_count, group_count)]] * 6
        limited.check_peak(query)
    if limit_mib == 1024:
        # A task with many workers would not fit, because each has copies of a block.
        plan = str(limited.run_query(f"EXPLAIN ANALYZE {query}"))
        assert "NyalaQuery" in plan
        assert "Fallbacks" not in plan


def test_rows_of_several_megabytes(create_cluster):
    limited = LimitedCluster(create_cluster, 256, tserver_count=3)
    limited.run_query("CREATE TABLE t (id int PRIMARY KEY, k text)")
    load_rows(limited, 96, 4 * MEBIBYTE, 1, session_count=16)
    limited.check_peak("load")
    assert limited.run_queries(["SELECT count(md5(k)) FROM t"] * 8, 8) == [[(96,)]] * 8
    limited.check_peak("scans")
    lookups = [f"SELECT length(md5(k)) FROM t WHERE id = {index % 4}" for index in range(96)]
    assert limited.run_queries(lookups, 32) == [[(32,)]] * 96
    limited.check_peak("lookups")


def test_distributed_queries_that_repeat_a_long_value(create_cluster):
    limited = LimitedCluster(create_cluster, 256)
    long_text = select_text("0", 80_000)
    limited.run_query(f"""
        CREATE TABLE t AS SELECT id, 1 peer_id, CASE WHEN id = 1 THEN {long_text} ELSE '' END k
        FROM generate_series(1, 4000) id""")
    limited.run_query("ALTER ROLE CURRENT_USER SET nyala.distributed_query_rows = 0")
    joined = "t a JOIN t b ON b.id = a.peer_id"
    for rows in [
        "max(k) OVER () FROM t",
        "first_value(k) OVER (ORDER BY id) FROM t",
        f"lag(k, 4000, {long_text}) OVER (ORDER BY id) FROM t",
        f"max(b.k) OVER (PARTITION BY a.id) FROM {joined}",
        f"max(b.k) OVER (PARTITION BY a.id) FROM {joined} AND b.id < 3",
        f"max(b.k) FROM {joined} GROUP BY a.id",
        f"max({long_text}) FROM (SELECT rank() OVER (ORDER BY id) r FROM t) ranks GROUP BY r",
    ]:
        query = f"SELECT count(k) FROM (SELECT {rows}) s (k)"
        assert "NyalaQuery" in str(limited.run_query(f"EXPLAIN {query}"))
        assert limited.run_query(query) == [(4000,)]
        limited.check_peak(query)


def test_readers_that_stop_reading(create_cluster):
    limited = LimitedCluster(create_cluster, 256)
    row_count = 100_000
    limited.run_query("CREATE TABLE t (id int PRIMARY KEY, k text) WITH (tablets = 16)")
    load_rows(limited, row_count, 1000, 5000)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(limited.cluster.open_connection()) for _ in range(40)]
        for connection in connections:
            connection.execute("BEGIN")
            connection.execute("DECLARE c CURSOR FOR SELECT md5(k) FROM t")
            connection.execute("MOVE 30000 IN c")
        assert limited.run_query("SELECT count(md5(k)) FROM t") == [(row_count,)]
        for connection in connections[:4]:
            assert connection.execute("MOVE ALL IN c").rowcount == row_count - 30_000
    limited.check_peak("cursors")


def test_many_concurrent_bulk_loads(create_cluster):
    limited = LimitedCluster(create_cluster, 256, tserver_count=3)
    limited.run_query("CREATE TABLE t (id int PRIMARY KEY, k text)")
    load_rows(limited, 480_000, 1000, 10_000, session_count=48)
    assert limited.run_query("SELECT count(*) FROM t") == [(480_000,)]
    limited.check_peak("load")


def test_transactions_larger_than_the_limit(create_cluster):
    limited = LimitedCluster(create_cluster, 256, tserver_count=3)
    limited.run_query("CREATE TABLE t (id int PRIMARY KEY, k text)")
    load_rows(limited, 400_000, 1000, 400_000)
    limited.check_peak("long rows")
    limited.run_query("CREATE TABLE narrow (id bigint PRIMARY KEY) WITH (tablets = 2)")
    limited.run_query("INSERT INTO narrow SELECT generate_series(1, 8000000)")
    limited.run_query("INSERT INTO narrow SELECT -id FROM generate_series(1, 3000000) id")
    assert limited.run_query("SELECT count(*) FROM t") == [(400_000,)]
    assert limited.run_query("SELECT count(*) FROM narrow") == [(11_000_000,)]
    limited.check_peak("many checked keys")
