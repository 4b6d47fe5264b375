"""Shows that the checks of pipelined writes and of query results reject each anomaly."""

import pytest

from history.pipeline_checker import BURST_KEY_COUNT, check_pipelines
from history.query_checker import check_queries
from history.record import Burst, BurstRead, Comparison, Header, History
from history.violation import Check

INSERT = ("UPSERT", 1, "INSERTED")


def list_failed_checks(clients=(), **events):
    history = History(Header("table", 1, 0, list(clients)), [], [], [], **events)
    return [each.check for each in (*check_pipelines(history), *check_queries(history))]


def check_burst(operations, values):
    """`operations` write key 0, and a later read finds `values` in it, or no row."""
    burst = Burst("writer", "default", 1, 0, [(0, *operation) for operation in operations])
    read = BurstRead("reader", 2, 0, BURST_KEY_COUNT, rows=[[0, *values]] if values else [])
    return list_failed_checks(bursts=[burst], burst_reads=[read])


VALID_BURSTS = {
    "in_order": ([INSERT, ("UPDATE", 2, "UPDATED"), ("INSERT", 4, "DUPLICATE_KEY")], [3, 2]),
    "deleted": ([INSERT, ("DELETE", 2, "DELETED"), ("UPDATE", 4, "NOT_FOUND")], None),
    "unknown_and_applied": ([INSERT, ("UPSERT", 2, "UNKNOWN")], [3, 2]),
    "unknown_and_not_applied": ([INSERT, ("UPSERT", 2, "UNKNOWN")], [1, 1]),
}
INVALID_BURSTS = {
    "lost": ([INSERT], None),
    "repeated": ([INSERT, ("UPSERT", 2, "UNKNOWN")], [5, 2]),
    "reordered": ([INSERT, ("UPSERT", 2, "UNKNOWN"), ("UPSERT", 4, "UPDATED")], [7, 2]),
    "effect_of_a_failure": ([INSERT, ("UPSERT", 2, "NOT_APPLIED")], [3, 2]),
    "outcome_of_another_write": ([INSERT, ("UPSERT", 2, "INSERTED")], [3, 2]),
}


@pytest.mark.parametrize("name", VALID_BURSTS)
def test_a_valid_burst_passes(name):
    assert check_burst(*VALID_BURSTS[name]) == []


@pytest.mark.parametrize("name", INVALID_BURSTS)
def test_an_anomaly_of_a_burst_fails(name):
    assert check_burst(*INVALID_BURSTS[name]) == [Check.SESSION_ORDER]


@pytest.mark.parametrize("difference", ["missing_rows", "unexpected_rows"])
def test_a_different_query_result_fails(difference):
    comparison = Comparison("query_cache", "cache", 1, "SELECT", **{difference: ["(1,)"]})
    assert list_failed_checks(comparisons=[comparison]) == [Check.QUERY_RESULT]


@pytest.mark.parametrize("client", ["pipeline_writer", "query_index"])
def test_a_client_without_results_fails(client):
    assert list_failed_checks([client]) == [Check.COVERAGE]
