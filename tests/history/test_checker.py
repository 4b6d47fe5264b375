"""Shows that each check rejects a history with the anomaly that it looks for."""

import zlib

import pytest

from history.checker import find_violations
from history.record import (
    CatalogChange,
    Fault,
    Header,
    History,
    Outcome,
    Read,
    Write,
    append_event,
    load_history,
)
from history.schema import (
    MAX_KEY,
    OWNED_KEY_BASE,
    PARTITIONED_KEY_BASE,
    TIMESTAMP_UNITS_PER_SECOND,
    WRITER_COUNT,
    make_padding,
)
from history.violation import Check

PRELOADED_KEY = -1


def make_write(start, amount, *, keys=(0,), writer_index=0, outcome=Outcome.APPLIED, **fields):
    """Lasts 5 time units, and by default commits at the timestamp `start` + 1."""
    defaults = {"method": "upsert", "end": start + 5}
    if outcome == Outcome.APPLIED:
        defaults |= {"commit_timestamp": start + 1, "is_timestamp_exact": len(keys) == 1}
    return Write(
        client=f"writer_{writer_index}",
        start=start,
        writer_index=writer_index,
        keys=list(keys),
        amount=amount,
        outcomes=[outcome] * len(keys),
        **defaults | fields,
    )


def make_row(*sums, last_amount, key=0):
    return [key, *sums, *[0] * (WRITER_COUNT - len(sums)), sum(sums), last_amount]


def make_read(start, rows, **fields):
    """Lasts 5 time units, and by default reads the latest state of the keys from 0."""
    defaults = {"end": start + 5, "lower_key": 0, "upper_key": 2**31}
    return Read("reader", "scan", start, rows=rows, **defaults | fields)


def make_past_read(timestamp, rows):
    return make_read(900, rows, is_latest=False, timestamp=timestamp)


def make_stream(rows, **fields):
    return make_read(900, rows, lower_key=PRELOADED_KEY, **fields)


def make_history(writes, reads, final_rows, faults=(), changes=()):
    final_read = make_read(1000, final_rows, is_final=True)
    return History(
        Header("table", 1, 1, []), writes, [*reads, final_read], list(faults), list(changes)
    )


def find_failed_checks(*arguments, **options):
    return {violation.check for violation in find_violations(make_history(*arguments, **options))}


WRITES = [make_write(10, 1), make_write(20, 10)]
FIRST_ROW = make_row(1, last_amount=1)
SECOND_ROW = make_row(11, last_amount=10)
PRELOADED_ROW = [
    *make_row(last_amount=0, key=PRELOADED_KEY),
    zlib.crc32(make_padding(PRELOADED_KEY)),
]


def test_accepts_a_correct_history():
    reads = [
        make_read(0, [], timestamp=1),
        make_read(18, [FIRST_ROW], timestamp=19),
        make_read(22, [FIRST_ROW]),
        make_read(22, [SECOND_ROW]),
        make_past_read(10, []),
        make_past_read(11, [FIRST_ROW]),
        make_past_read(21, [SECOND_ROW]),
        make_stream([SECOND_ROW, PRELOADED_ROW]),
        make_stream([], error="UNAVAILABLE"),
    ]
    assert find_failed_checks(WRITES, reads, [SECOND_ROW]) == set()


@pytest.mark.parametrize("final_rows", [[], [FIRST_ROW], [make_row(10, last_amount=10)]])
def test_rejects_a_lost_write(final_rows):
    assert Check.DURABILITY in find_failed_checks(WRITES, [], final_rows)


@pytest.mark.parametrize("value", [12, 21, 12345])
def test_rejects_a_repeated_or_invented_increment(value):
    final_rows = [make_row(value, last_amount=10)]
    assert find_failed_checks(WRITES, [], final_rows) == {Check.EXACTLY_ONCE}


@pytest.mark.parametrize(
    ("final_row", "expected"),
    [
        (SECOND_ROW, set()),
        (make_row(111, last_amount=100), set()),
        (make_row(211, last_amount=100), {Check.EXACTLY_ONCE}),
    ],
)
def test_an_unknown_write_applies_at_most_once_at_any_later_time(final_row, expected):
    writes = [*WRITES, make_write(30, 100, outcome=Outcome.UNKNOWN)]
    assert find_failed_checks(writes, [make_read(50, [SECOND_ROW])], [final_row]) == expected


def test_rejects_an_unknown_write_that_disappears():
    writes = [*WRITES, make_write(30, 100, outcome=Outcome.UNKNOWN)]
    reads = [make_read(50, [make_row(111, last_amount=100)])]
    assert find_failed_checks(writes, reads, [SECOND_ROW]) == {Check.LINEARIZABILITY}


def test_rejects_the_effect_of_an_unapplied_write():
    writes = [*WRITES, make_write(30, 100, outcome=Outcome.NOT_APPLIED)]
    assert find_failed_checks(writes, [], [SECOND_ROW]) == set()
    assert find_failed_checks(writes, [], [make_row(111, last_amount=100)]) == {Check.NOT_APPLIED}


@pytest.mark.parametrize("last_values", [[1, 10], [11, 1], [11, None]])
def test_rejects_a_row_with_columns_of_different_versions(last_values):
    final_rows = [SECOND_ROW[:-2] + last_values]
    assert find_failed_checks(WRITES, [], final_rows) == {Check.ROW_ATOMICITY}


@pytest.mark.parametrize(
    "reads",
    [
        pytest.param([make_read(26, [FIRST_ROW])], id="stale"),
        pytest.param([make_read(16, [])], id="absent"),
        pytest.param([make_read(12, [SECOND_ROW])], id="before_the_write"),
        pytest.param(
            [make_read(20, [SECOND_ROW], end=21), make_read(22, [FIRST_ROW])], id="regression"
        ),
    ],
)
def test_rejects_a_read_that_contradicts_real_time(reads):
    assert find_failed_checks(WRITES, reads, [SECOND_ROW]) == {Check.LINEARIZABILITY}


def test_rejects_reads_that_disagree_on_the_order_of_concurrent_writes():
    writes = [make_write(10, 1), make_write(10, 10, writer_index=1)]
    reads = [make_read(10, [FIRST_ROW]), make_read(10, [make_row(0, 10, last_amount=10)])]
    final_rows = [make_row(1, 10, last_amount=1)]
    assert find_failed_checks(writes, reads, final_rows) == {Check.LINEARIZABILITY}


@pytest.mark.parametrize(
    ("timestamp", "rows"), [(10, [FIRST_ROW]), (11, []), (20, [SECOND_ROW]), (21, [FIRST_ROW])]
)
def test_rejects_a_snapshot_that_contradicts_a_commit_timestamp(timestamp, rows):
    reads = [make_past_read(timestamp, rows)]
    assert find_failed_checks(WRITES, reads, [SECOND_ROW]) == {Check.SNAPSHOT}


@pytest.mark.parametrize(
    ("reads", "expected"),
    [
        ([make_past_read(10, [FIRST_ROW])], set()),
        ([make_past_read(11, [FIRST_ROW])], {Check.SNAPSHOT}),
        ([make_past_read(10, [FIRST_ROW]), make_past_read(10, [])], {Check.SNAPSHOT}),
    ],
)
def test_a_batch_is_complete_at_its_commit_timestamp_and_repeatable_before(reads, expected):
    final_rows = [FIRST_ROW, make_row(1, last_amount=1, key=1)]
    assert find_failed_checks([make_write(10, 1, keys=(0, 1))], reads, final_rows) == expected


def test_rejects_a_deleted_row_that_returns():
    keys = (OWNED_KEY_BASE,)
    writes = [make_write(10, 1, keys=keys), make_write(20, 0, keys=keys, method="delete")]
    rows = [make_row(1, last_amount=1, key=OWNED_KEY_BASE)]
    correct_reads = [make_read(0, []), make_read(0, [], end=50), make_past_read(20, rows)]
    assert find_failed_checks(writes, correct_reads, []) == set()
    assert find_failed_checks(writes, [make_past_read(20, [])], []) == {Check.SNAPSHOT}
    assert find_failed_checks(writes, [make_read(30, rows)], []) == {Check.LINEARIZABILITY}
    assert Check.DURABILITY in find_failed_checks(writes, [], rows)


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param([SECOND_ROW], id="missing"),
        pytest.param([PRELOADED_ROW, SECOND_ROW, PRELOADED_ROW], id="duplicate"),
        pytest.param(
            [PRELOADED_ROW, SECOND_ROW, make_row(1, last_amount=1, key=5)], id="unwritten"
        ),
        pytest.param([[*PRELOADED_ROW[:-1], 0], SECOND_ROW], id="padding"),
    ],
)
def test_rejects_a_stream_with_wrong_rows(rows):
    assert find_failed_checks(WRITES, [make_stream(rows)], [SECOND_ROW]) == {Check.ROW_SET}


@pytest.mark.parametrize(("start", "expected"), [(19, {Check.MAJORITY}), (21, set())])
def test_rejects_a_write_that_starts_and_succeeds_without_a_majority(start, expected):
    faults = [Fault("kill", ["tserver-0", "tserver-1"], start, 30, is_majority_down=True)]
    assert find_failed_checks(WRITES, [], [SECOND_ROW], faults) == expected


@pytest.mark.parametrize(("age_seconds", "expected"), [(30, {Check.RETENTION}), (61, set())])
def test_rejects_the_rejection_of_a_snapshot_in_the_history_window(age_seconds, expected):
    reads = [
        make_read(50, [], is_latest=False, timestamp=21, error="SNAPSHOT_TOO_OLD: discarded"),
        make_read(60, [SECOND_ROW], timestamp=age_seconds * TIMESTAMP_UNITS_PER_SECOND),
    ]
    assert find_failed_checks(WRITES, reads, [SECOND_ROW]) == expected


REMOVED_KEYS = [PARTITIONED_KEY_BASE, PARTITIONED_KEY_BASE + 1]
LATER_KEY = PARTITIONED_KEY_BASE + 2


def make_partitioned_read(start, keys, **fields):
    rows = [make_row(1, last_amount=1, key=key) for key in keys]
    return make_read(start, rows, lower_key=PARTITIONED_KEY_BASE, upper_key=MAX_KEY, **fields)


def make_removal(kind="truncate", start=40, error=None):
    return CatalogChange(kind, start, start + 10, PARTITIONED_KEY_BASE, MAX_KEY, error)


def check_removals(reads, changes):
    """Two rows are written before time 40, and LATER_KEY at time 70."""
    writes = [
        make_write(start, 1, keys=(key,))
        for start, key in zip([10, 20, 70], [*REMOVED_KEYS, LATER_KEY], strict=True)
    ]
    return find_failed_checks(writes, reads, [], changes=changes)


@pytest.mark.parametrize(
    ("read", "expected"),
    [
        (make_partitioned_read(30, REMOVED_KEYS), set()),
        (make_partitioned_read(30, []), {Check.LINEARIZABILITY}),
        (make_partitioned_read(42, REMOVED_KEYS), set()),
        (make_partitioned_read(42, []), set()),
        (make_partitioned_read(42, REMOVED_KEYS[:1]), {Check.LINEARIZABILITY}),
        (make_partitioned_read(55, REMOVED_KEYS), {Check.REMOVAL}),
        (make_partitioned_read(80, [LATER_KEY]), set()),
        (make_partitioned_read(80, []), {Check.LINEARIZABILITY}),
        (make_partitioned_read(80, REMOVED_KEYS, is_latest=False, timestamp=21), set()),
        (make_partitioned_read(80, [], is_latest=False, timestamp=21), {Check.SNAPSHOT}),
    ],
)
def test_a_truncation_removes_exactly_the_earlier_rows_at_one_instant(read, expected):
    assert check_removals([read], [make_removal()]) == expected


def test_rejects_a_retried_write_that_applies_before_and_after_a_truncation():
    writes = [make_write(10, 1, keys=(LATER_KEY,), end=60, commit_timestamp=None)]
    reads = [make_partitioned_read(start, [LATER_KEY]) for start in (20, 70)]
    assert find_failed_checks(writes, reads[1:], [], changes=[make_removal()]) == set()
    assert find_failed_checks(writes, reads, [], changes=[make_removal()]) == {Check.REMOVAL}


def test_rejects_a_write_to_a_dropped_range():
    assert check_removals([], [make_removal("drop_range")]) == {Check.REMOVAL}


def test_an_unknown_removal_may_apply_until_the_next_truncation():
    unknown_removal = make_removal(error="40003")
    reads = [make_partitioned_read(80, [])]
    assert check_removals([make_partitioned_read(55, REMOVED_KEYS)], [unknown_removal]) == set()
    assert check_removals(reads, [unknown_removal]) == set()
    changes = [unknown_removal, make_removal(start=55)]
    assert check_removals(reads, changes) == {Check.LINEARIZABILITY}


def test_rejects_a_history_that_proves_nothing():
    assert find_failed_checks([], [], []) == {Check.COVERAGE}
    history = History(Header("table", 1, 1, []), WRITES, [], [])
    assert [violation.check for violation in find_violations(history)] == [Check.COVERAGE]


def test_a_write_without_a_recorded_result_is_unknown(tmp_path):
    path = tmp_path / "history.jsonl"
    history = make_history(
        [WRITES[0], make_write(20, 10, outcome=Outcome.UNKNOWN, end=None)], [], [SECOND_ROW]
    )
    first_request = make_write(10, 1, outcome=Outcome.UNKNOWN, end=None)
    for event in [history.header, first_request, *history.writes, *history.reads]:
        append_event(path, event)
    assert load_history(path) == history
    assert find_violations(history) == []


@pytest.mark.parametrize(("start", "expected"), [(14, set()), (16, {Check.COMMIT_ORDER})])
def test_rejects_reversed_commits_to_different_rows_unless_they_overlap(start, expected):
    writes = [make_write(10, 1), make_write(start, 1, keys=[1], commit_timestamp=11)]
    assert (
        find_failed_checks(writes, [], [FIRST_ROW, make_row(1, last_amount=1, key=1)]) == expected
    )
