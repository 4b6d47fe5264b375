"""Counts the calls of each kind of write statement.

The cluster has one tablet server, so each call is one step of the gateway. With replication, a step
takes two round trips: one to the leaders, and one from them to their followers.
"""

import pytest
from cluster_control import Cluster
from sql.write_comparison import fetch_rows, fetch_value

REPETITION_COUNT = 10
TABLET_COUNT = 4
# With 1 key, a statement writes one tablet. With 32, it writes several.
CALL_COUNTS_BY_KEY_COUNT = {1: 1, 32: 2}
INSERT = "INSERT INTO t SELECT id, 5, 2 FROM unnest(%(keys)s::int[]) id"
UPSERT = INSERT + " ON CONFLICT (id) DO UPDATE SET "
GUARDED_UPSERT = UPSERT + "value = excluded.value WHERE "
UPDATE = "UPDATE t SET {} WHERE id = ANY (%(keys)s::int[])"
# Each statement maps to the `value` that it leaves in a row whose `value` and `version` were 1.
EXPECTED_VALUES = {
    INSERT + " ON CONFLICT DO NOTHING": 1,
    UPSERT + "value = excluded.value": 5,
    UPSERT + "value = t.value + excluded.value": 6,
    UPSERT + "value = coalesce(t.value, excluded.value)": 1,
    UPSERT + "value = greatest(t.value, excluded.value)": 5,
    UPSERT + "value = CASE WHEN t.version < excluded.version THEN 7 ELSE t.value END": 7,
    GUARDED_UPSERT + "t.version < excluded.version": 5,
    GUARDED_UPSERT + "t.version > excluded.version": 1,
    GUARDED_UPSERT + "t.version IS NULL OR t.version < excluded.version": 5,
    GUARDED_UPSERT + "t.value IS DISTINCT FROM excluded.value": 5,
    GUARDED_UPSERT + "t.version < excluded.version RETURNING id, value": 5,
    INSERT + " ON CONFLICT DO NOTHING RETURNING *": 1,
    UPDATE.format("value = 9"): 9,
    UPDATE.format("value = value * 2"): 2,
    UPDATE.format("value = 9") + " AND version = 1": 9,
    "DELETE FROM t WHERE id = ANY (%(keys)s::int[])": None,
}


@pytest.fixture(scope="module")
def single_server_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start_cluster(masters=1, tservers=1, memory_limit="1GiB")
        with cluster.open_connection() as connection:
            connection.execute(
                "CREATE TABLE t (id int PRIMARY KEY, value bigint, version bigint)"
                f" WITH (tablets = {TABLET_COUNT})"
            )
        yield cluster
    finally:
        cluster.destroy_cluster()


@pytest.fixture
def writer(single_server_cluster):
    with single_server_cluster.open_connection() as connection:
        yield connection


def count_calls(writer, statements, key_count, expected_value, has_rows=True):
    """Returns the least count, since a slow step adds a ping and a first one loads routes."""
    parameters = {"keys": list(range(key_count))}
    expected_rows = [] if expected_value is None else [(expected_value, key_count)]
    call_counts = []
    for _ in range(REPETITION_COUNT):
        writer.execute("DELETE FROM t")
        if has_rows:
            writer.execute("INSERT INTO t SELECT unnest(%(keys)s::int[]), 1, 1", parameters)
        initial_count = int(fetch_value(writer, "SHOW nyala.call_count"))
        for statement in statements:
            writer.execute(statement, parameters)
        call_counts.append(int(fetch_value(writer, "SHOW nyala.call_count")) - initial_count)
        assert fetch_rows(writer, "SELECT value, count(*) FROM t GROUP BY value") == expected_rows
    return min(call_counts)


@pytest.mark.parametrize(("key_count", "call_count"), CALL_COUNTS_BY_KEY_COUNT.items())
class TestCallCount:
    def test_insert_reads_nothing(self, writer, key_count, call_count):
        assert count_calls(writer, [INSERT], key_count, 5, has_rows=False) == call_count

    @pytest.mark.parametrize(("statement", "value"), EXPECTED_VALUES.items())
    def test_write_by_key_reads_nothing(self, writer, key_count, call_count, statement, value):
        assert count_calls(writer, [statement], key_count, value) == call_count

    def test_block_of_upserts_sends_only_its_commit(self, writer, key_count, call_count):
        increment = UPSERT + "value = t.value + 1"
        statements = ["BEGIN", increment, increment, increment, "COMMIT"]
        assert count_calls(writer, statements, key_count, 4) == call_count

    def test_block_reads_once_for_a_row_count(self, writer, key_count, call_count):
        statements = ["BEGIN", UPDATE.format("value = value + 1"), "COMMIT"]
        assert count_calls(writer, statements, key_count, 2) == call_count + 1
