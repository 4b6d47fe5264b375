"""Shows that the checks of transactions reject each anomaly, and accept what is allowed."""

import pytest

from history.ddl_checker import CONTENTS, check_ddl_transactions
from history.ledger_checker import check_ledger
from history.ledger_schema import GROUP_KEY_COUNT, REQUEST_OFFSETS, VERSION_OFFSETS, get_amount
from history.record import (
    DdlProbe,
    DdlTransaction,
    Header,
    History,
    LedgerRead,
    Outcome,
    Transaction,
)
from history.violation import Check

DEBIT, CREDIT, REGISTER, REQUEST = 0, 4, VERSION_OFFSETS[0], REQUEST_OFFSETS[0]
UNKNOWN = {"outcome": Outcome.UNKNOWN}
FAILED = {"outcome": Outcome.NOT_APPLIED}


def make_transaction(number, keys=(DEBIT, CREDIT), start=10, method="upserts", **fields):
    fields = {"outcome": Outcome.APPLIED, "end": start + 10, **fields}
    return Transaction("writer", method, start, number, list(keys), **fields)


def make_guarded(number, version, has_passed, key=REGISTER, **fields):
    guard = {"guard_key": key, "guard_version": version, "has_passed_guard": has_passed}
    return make_transaction(number, [DEBIT], **guard, **fields)


def make_read(debit=(), credit=(), register=None, start=30, keys=range(GROUP_KEY_COUNT), **fields):
    """`debit` and `credit` list the transactions in these counters."""
    rows = [
        [key, sum(map(get_amount, numbers)), 0]
        for key, numbers in ((DEBIT, debit), (CREDIT, credit))
        if numbers
    ]
    rows += [register] if register else []
    fields = {"end": start + 1, "rows": rows, **fields}
    return LedgerRead("reader", "union", start, keys.start, keys.stop, **fields)


def make_change(value, start, subject=CONTENTS, method="swap", outcome=Outcome.APPLIED):
    return DdlTransaction("changer", method, start, subject, value, outcome, start + 10)


def make_probe(start, *value_counts, subject=CONTENTS):
    return DdlProbe("probe", start, subject, list(value_counts), 2, start + 1)


def list_failed_checks(events, clients=()):
    history = History(Header("table", 1, 0, list(clients)), [], [], [])
    for event in events:
        {
            Transaction: history.transactions,
            LedgerRead: history.ledger_reads,
            DdlTransaction: history.ddl_transactions,
            DdlProbe: history.ddl_probes,
        }[type(event)].append(event)
    return [each.check for each in (*check_ledger(history), *check_ddl_transactions(history))]


VALID_HISTORIES = {
    "concurrent_reads": [
        make_transaction(0),
        make_read(start=11),
        make_read([0], [0], start=13),
        make_read([0], [0], is_final=True),
    ],
    "late_unknown_outcome": [
        make_transaction(0, **UNKNOWN),
        make_read(),
        make_read([0], [0], start=40),
    ],
    "past_read": [
        make_transaction(0, commit_timestamp=5),
        make_read(is_latest=False, timestamp=4),
        make_read([0], [0], is_latest=False, timestamp=5),
    ],
    "disjoint_rows_with_skewed_clocks": [
        make_transaction(0, [DEBIT], commit_timestamp=9),
        make_transaction(1, [CREDIT], start=50, commit_timestamp=5),
    ],
    "returned_values": [
        make_transaction(0, prior_values=[[DEBIT, get_amount(1)]]),
        make_transaction(1, prior_values=[[DEBIT, 0]]),
        make_transaction(2, prior_values=[[DEBIT, 0]], **FAILED),
        make_read([0, 1], [0, 1]),
    ],
    "guards": [
        make_guarded(0, 1, True),
        make_guarded(1, 2, True),
        make_guarded(2, 2, False),
        make_guarded(3, 2, True, **FAILED),
        make_read([0, 1, 2], register=[REGISTER, 1, 2]),
    ],
    "duplicate_of_an_unknown_request": [
        make_guarded(0, 1, None, REQUEST, **UNKNOWN),
        make_guarded(1, 1, False, REQUEST, **FAILED),
        make_read([0], register=[REQUEST, 0, 1]),
    ],
    "ddl": [
        make_change(1, 10),
        make_change(2, 30, **UNKNOWN),
        make_probe(11, [0, 2]),
        make_probe(13, [1, 2]),
        make_probe(50, [1, 2]),
        make_probe(60, [2, 2]),
    ],
    "gateways_apply_unacknowledged_ddl_in_turn": [
        make_change(1, 10, "sequence"),
        make_probe(11, [1, 2], subject="sequence"),
        make_probe(13, [0, 2], subject="sequence"),
    ],
}

INVALID_HISTORIES = {
    "half_applied": (Check.ATOMICITY, [make_transaction(0), make_read([0], start=11)]),
    "half_applied_unknown": (Check.ATOMICITY, [make_transaction(0, **UNKNOWN), make_read([0])]),
    "applied_twice": (Check.EXACTLY_ONCE, [make_transaction(0), make_read([0, 0], [0, 0])]),
    "unwritten_row": (Check.EXACTLY_ONCE, [make_transaction(0, [DEBIT]), make_read([0], [0])]),
    "effect_after_error": (Check.NOT_APPLIED, [make_transaction(0, **FAILED), make_read([0], [0])]),
    "lost": (Check.DURABILITY, [make_transaction(0), make_read(is_final=True)]),
    "stale_read": (Check.LINEARIZABILITY, [make_transaction(0), make_read()]),
    "future_read": (Check.LINEARIZABILITY, [make_transaction(0, start=50), make_read([0], [0])]),
    "seen_in_one_row_and_then_not_in_another": (
        Check.LINEARIZABILITY,
        [
            make_transaction(0),
            make_read([0], start=11, keys=range(DEBIT, DEBIT + 1)),
            make_read(start=13, keys=range(CREDIT, CREDIT + 1)),
        ],
    ),
    "timestamps_against_real_time": (
        Check.LINEARIZABILITY,
        [
            make_transaction(0, commit_timestamp=9),
            make_transaction(1, start=50, commit_timestamp=5),
        ],
    ),
    "incomparable_snapshots": (
        Check.SNAPSHOT,
        [
            make_transaction(0, [DEBIT]),
            make_transaction(1, [CREDIT]),
            make_read(debit=[0], start=11),
            make_read(credit=[1], start=11),
        ],
    ),
    "absent_at_its_timestamp": (
        Check.SNAPSHOT,
        [make_transaction(0, commit_timestamp=5), make_read(is_latest=False, timestamp=5)],
    ),
    "present_before_its_timestamp": (
        Check.SNAPSHOT,
        [make_transaction(0, commit_timestamp=5), make_read([0], [0], timestamp=4)],
    ),
    "duplicate_row": (Check.ROW_SET, [make_read(rows=[[DEBIT, 0, 0], [DEBIT, 0, 0]])]),
    "same_returned_value": (
        Check.REPORTED_RESULT,
        [make_transaction(number, prior_values=[[DEBIT, 0]]) for number in range(2)],
    ),
    "row_inserted_after_a_row_count_of_zero": (
        Check.REPORTED_RESULT,
        [
            make_transaction(0, [DEBIT], prior_values=[[CREDIT, 0]], commit_timestamp=9),
            make_transaction(1, [CREDIT], commit_timestamp=5),
        ],
    ),
    "two_winners": (Check.GUARD, [make_guarded(0, 1, True), make_guarded(1, 1, True)]),
    "winner_after_a_greater_version": (
        Check.GUARD,
        [make_guarded(0, 2, True), make_guarded(1, 1, True, start=50)],
    ),
    "loser_without_a_winner": (Check.GUARD, [make_guarded(0, 1, False)]),
    "loser_in_the_register": (
        Check.GUARD,
        [
            make_guarded(0, 1, True),
            make_guarded(1, 1, False),
            make_read([0, 1], register=[REGISTER, 1, 1]),
        ],
    ),
    "request_without_its_counters": (
        Check.GUARD,
        [make_guarded(0, 1, None, REQUEST, **UNKNOWN), make_read(register=[REQUEST, 0, 1])],
    ),
    "conflict_in_a_stream": (
        Check.STREAM_CONFLICT,
        [make_transaction(0, error="40001: could not serialize access", **FAILED)],
    ),
    "truncated_but_not_loaded": (Check.DDL_ATOMICITY, [make_change(1, 10), make_probe(11)]),
    "undefined_table": (Check.UNDEFINED_TABLE, [make_read(error="42P01: the table was dropped")]),
    "missing_rows": (Check.DDL_ATOMICITY, [make_change(1, 10), make_probe(11, [1, 1])]),
    "ddl_without_its_write": (
        Check.DDL_ATOMICITY,
        [make_change(1, 10), make_probe(11, [1, 1], [0, 1])],
    ),
    "ignored_duplicate_key": (Check.DDL_ATOMICITY, [make_change(1, 10, method="failed_reload")]),
    "failed_ddl_in_force": (
        Check.NOT_APPLIED,
        [make_change(1, 10, **FAILED), make_probe(30, [1, 2])],
    ),
    "old_table_after_the_new_one": (
        Check.STALE_CATALOG,
        [make_change(1, 10, **UNKNOWN), make_probe(11, [1, 2]), make_probe(13, [0, 2])],
    ),
    "access_after_revoke": (
        Check.STALE_CATALOG,
        [make_change(1, 10, "t"), make_change(0, 30, "t"), make_probe(50, [1, 2], subject="t")],
    ),
    "no_access_after_grant": (
        Check.STALE_CATALOG,
        [make_change(1, 10, "t"), make_change(0, 30, "t"), make_probe(25, [0, 2], subject="t")],
    ),
    "old_block_after_setval": (
        Check.STALE_CATALOG,
        [make_change(1, 10, "sequence"), make_probe(30, [0, 2], subject="sequence")],
    ),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_a_valid_history_passes(name):
    assert list_failed_checks(VALID_HISTORIES[name]) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_an_anomaly_fails_its_check(name):
    expected_check, events = INVALID_HISTORIES[name]
    assert list_failed_checks(events) == [expected_check]


@pytest.mark.parametrize("client", ["ledger_sql_reader", "ddl_changer"])
def test_a_history_without_results_fails(client):
    assert set(list_failed_checks([], [client])) == {Check.COVERAGE}
