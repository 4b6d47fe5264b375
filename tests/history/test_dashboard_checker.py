"""Shows that the checks of repeated queries and of timestamps reject each anomaly."""

import pytest

from history.dashboard_checker import check_dashboards
from history.dashboard_schema import ROW_COUNT, make_initial_row
from history.record import DashboardChange, DashboardQuery, Header, History, Outcome, Transaction
from history.request_checker import check_errors, check_timestamp_order
from history.violation import Check

INITIAL_SUM = sum(make_initial_row(key)[5] for key in range(ROW_COUNT))
# The answers of `totals` without and with the change.
OLD_TOTALS = [[ROW_COUNT, ROW_COUNT, INITIAL_SUM, 0, 0]]
NEW_TOTALS = [[ROW_COUNT - 1, ROW_COUNT - 1, INITIAL_SUM - 5 - 4 * 31, -5, 1]]
HALF_TOTALS = [[ROW_COUNT, ROW_COUNT, INITIAL_SUM - 5, -5, 1]]
REPEATED = {"commit_timestamp": None}


def make_change(**fields):
    """From time 10 to 20, gives key 0 the weight -5 and deletes key 4."""
    fields = {"end": 20, "commit_timestamp": 100, **fields}
    rows = [[0, 1, 0, 0, 0, -5, 0]]
    return DashboardChange("writer", "block", 10, 0, 1, rows=rows, deleted_keys=[4], **fields)


def make_query(start, timestamp, rows=(), name="totals", **fields):
    fields |= {"timestamp": timestamp, "rows": list(rows), "end": start + 1}
    return DashboardQuery("reader", "latest", start, name, {"region": 0}, **fields)


def list_checks(check, **events):
    history = History(Header("t", 0, 0, ["dashboard_reader_0"]), [], [], [], **events)
    return [each.check for each in check(history) if each.check != Check.COVERAGE]


@pytest.mark.parametrize(
    ("change_fields", "query", "expected_checks"),
    [
        ({}, make_query(15, 99, OLD_TOTALS), []),
        ({}, make_query(15, 100, NEW_TOTALS), []),
        ({}, make_query(30, 99, OLD_TOTALS, is_latest=False), []),
        (REPEATED, make_query(15, 99, NEW_TOTALS), []),
        (REPEATED, make_query(15, 200, OLD_TOTALS), []),
        (REPEATED | {"error": "40003"}, make_query(30, 200, OLD_TOTALS), []),
        ({}, make_query(15, 99, NEW_TOTALS), [Check.QUERY_RESULT]),
        ({}, make_query(15, 100, OLD_TOTALS), [Check.QUERY_RESULT]),
        (REPEATED, make_query(15, 100, HALF_TOTALS), [Check.QUERY_RESULT]),
        (REPEATED, make_query(30, 200, OLD_TOTALS), [Check.QUERY_RESULT]),
        (REPEATED, make_query(5, 200, NEW_TOTALS), [Check.QUERY_RESULT]),
        ({}, make_query(30, 99, OLD_TOTALS), [Check.LINEARIZABILITY]),
        ({}, make_query(5, 100, NEW_TOTALS), [Check.LINEARIZABILITY]),
    ],
)
def test_an_answer_must_be_that_of_its_snapshot(change_fields, query, expected_checks):
    events = {"dashboard_changes": [make_change(**change_fields)], "dashboard_queries": [query]}
    assert list_checks(check_dashboards, **events) == expected_checks


def test_the_order_of_top_rows_is_checked():
    rows = (row for row in map(make_initial_row, range(ROW_COUNT)) if row[2] == 0)
    statuses = ["loading", "moving", "delayed", "delivered"]
    top_rows = sorted(rows, key=lambda row: (-row[5], row[0]))[:20]
    answer = [[row[0], row[5], statuses[row[4]]] for row in top_rows]
    queries = [make_query(0, 1, each, "top_rows") for each in (answer, answer[::-1])]
    assert list_checks(check_dashboards, dashboard_queries=queries) == [Check.QUERY_RESULT]


def test_a_history_without_every_query_lacks_coverage():
    history = History(Header("t", 0, 0, ["dashboard_reader_0"]), [], [], [])
    assert [violation.check for violation in check_dashboards(history)] == [Check.COVERAGE]


@pytest.mark.parametrize(
    ("start", "commit_timestamp", "snapshot", "is_valid"),
    [(30, 101, 101, True), (5, 99, 100, True), (30, 100, 101, False), (30, 102, 101, False)],
)
def test_timestamps_of_all_tables_follow_real_time(start, commit_timestamp, snapshot, is_valid):
    transaction = Transaction("other", "upserts", start, 0, [], outcome=Outcome.APPLIED, end=40)
    transaction.commit_timestamp = commit_timestamp
    queries = [make_query(25, 100), make_query(50, snapshot)]
    checks = list_checks(
        check_timestamp_order, transactions=[transaction], dashboard_queries=queries
    )
    assert checks == ([] if is_valid else [Check.TIMESTAMP_ORDER])


def test_an_internal_error_is_a_violation():
    queries = [make_query(0, None, error=error) for error in ("57014: canceled", "XX000: failed")]
    assert list_checks(check_errors, dashboard_queries=queries) == [Check.UNEXPECTED_ERROR]
