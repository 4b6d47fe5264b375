"""Checks a recorded history against the guarantees. It needs no cluster.

The values of a row determine which writes it contains (see schema.py). That orders the row's reads
and writes without a search, and the order must agree with real time and with the timestamps.
"""

import bisect
import functools
import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from history.dashboard_checker import check_dashboards
from history.ddl_checker import check_ddl_transactions
from history.ledger_checker import check_ledger
from history.record import History, Outcome, Read, Write
from history.removals import Removals
from history.request_checker import check_errors, check_timestamp_order
from history.schema import (
    COLUMNS,
    PARTITIONED_KEY_BASE,
    TIMESTAMP_UNITS_PER_SECOND,
    WRITER_COUNT,
    Row,
    make_padding,
)
from history.violation import Check, Violation

type Operation = Read | Write
# For each writer, how many of its writes a row contains.
type State = tuple[int, ...]
type Interval = tuple[float, float]
# An operation, and whether it was acknowledged.
type _Member = tuple[Operation, bool]
# Operations that no read has ordered among themselves.
type _Group = list[_Member]

_INITIAL_STATE: State = (0,) * WRITER_COUNT
# Covers tablets whose clocks are ahead of a read's.
_RETENTION_MARGIN_SECONDS = 5


def describe_operation(operation: Operation) -> str:
    if isinstance(operation, Read):
        details = f"timestamp={operation.timestamp} is_latest={operation.is_latest}"
    else:
        details = f"commit_timestamp={operation.commit_timestamp} error={operation.error}"
    return (
        f"{type(operation).__name__}({operation.client} {operation.method} "
        f"start={operation.start} end={operation.end} {details})"
    )


class _Cell:
    """One writer's writes to one row."""

    def __init__(self) -> None:
        # Only the last can have an unknown outcome.
        self.writes: list[Write] = []
        self.acknowledged_count = 0
        self.unapplied_writes: list[Write] = []
        self.prefix_lengths_by_sum = {0: 0}
        self._sum = 0

    def add_write(self, write: Write, outcome: Outcome) -> None:
        if self.acknowledged_count != len(self.writes):
            raise ValueError(f"{describe_operation(write)} follows an unknown outcome on its row")
        if outcome == Outcome.NOT_APPLIED:
            self.unapplied_writes.append(write)
            return
        self.writes.append(write)
        self.acknowledged_count += outcome == Outcome.APPLIED
        if not write.is_delete:
            self._sum += write.amount
            self.prefix_lengths_by_sum[self._sum] = len(self.writes)

    def get_member(self, index: int) -> _Member:
        return self.writes[index], index < self.acknowledged_count

    def explain_value(self, value: int) -> tuple[Check, str]:
        """Names the single write, if any, that keeps `value` from being the sum of a prefix."""
        lengths = self.prefix_lengths_by_sum
        for write in self.unapplied_writes:
            if value - write.amount in lengths:
                return Check.NOT_APPLIED, f"contains the unapplied {describe_operation(write)}"
        for index, write in enumerate(self.writes):
            if index < lengths.get(value - write.amount, 0):
                return Check.EXACTLY_ONCE, f"contains {describe_operation(write)} twice"
            if index < lengths.get(value + write.amount, 0):
                return Check.DURABILITY, f"has later writes but lacks {describe_operation(write)}"
        return Check.EXACTLY_ONCE, "is not the sum of a prefix of the writes"


def _get_time_interval(operation: Operation, is_acknowledged: bool) -> Interval:
    """Bounds the instant at which the operation took effect."""
    is_past_read = isinstance(operation, Read) and not operation.is_latest
    end = operation.end if is_acknowledged and operation.end is not None else math.inf
    return (-math.inf if is_past_read else operation.start, end)


def _get_timestamp_interval(operation: Operation, is_acknowledged: bool) -> Interval:
    """Bounds twice the timestamp. A read is odd, so that it follows a write with its timestamp."""
    if isinstance(operation, Read):
        if operation.timestamp is not None:
            return (2 * operation.timestamp + 1, 2 * operation.timestamp + 1)
    elif is_acknowledged and operation.commit_timestamp is not None:
        upper_bound = 2 * operation.commit_timestamp
        return (upper_bound if operation.is_timestamp_exact else -math.inf, upper_bound)
    return (-math.inf, math.inf)


def _is_before(first: _Member, second: _Member) -> bool:
    return any(
        get_interval(*first)[1] <= get_interval(*second)[0]
        for get_interval in (_get_time_interval, _get_timestamp_interval)
    )


def _find_inversion(
    groups: list[_Group], get_interval: Callable[[Operation, bool], Interval]
) -> tuple[Operation, Operation] | None:
    """Returns two operations of different groups whose intervals contradict the groups' order."""
    greatest_lower_bound, predecessor = -math.inf, None
    for group in groups:
        intervals = [get_interval(*member) for member in group]
        for (operation, _), (_, upper_bound) in zip(group, intervals, strict=True):
            if predecessor is not None and upper_bound <= greatest_lower_bound:
                return predecessor, operation
        for (operation, _), (lower_bound, _) in zip(group, intervals, strict=True):
            if lower_bound > greatest_lower_bound:
                greatest_lower_bound, predecessor = lower_bound, operation
    return None


class _RowHistory:
    def __init__(self, key: int) -> None:
        self._key = key
        self.cells = [_Cell() for _ in range(WRITER_COUNT)]
        # The values are those of COLUMNS after the key.
        self.reads_by_values: dict[tuple[int, ...], list[Read]] = defaultdict(list)
        self.reads_without_row: list[Read] = []

    def find_violations(self) -> Iterator[Violation]:
        reads_by_state = self._decode_absence()
        for values, reads in self.reads_by_values.items():
            state = self._decode_state(values, reads[0])
            if isinstance(state, Violation):
                yield state
            else:
                reads_by_state[state] += reads
        yield from self._check_final_reads(reads_by_state)
        states = sorted(reads_by_state, key=sum)
        for earlier, later in itertools.pairwise(states):
            if any(count > later_count for count, later_count in zip(earlier, later, strict=True)):
                first, second = (describe_operation(reads_by_state[s][0]) for s in (earlier, later))
                message = f"{first} and {second} each contain a write that the other lacks"
                yield self._make_violation(Check.LINEARIZABILITY, message)
                return
        groups = self._order_operations(states, reads_by_state)
        for check, get_interval, order_name in (
            (Check.LINEARIZABILITY, _get_time_interval, "real time"),
            (Check.SNAPSHOT, _get_timestamp_interval, "their timestamps"),
        ):
            if inversion := _find_inversion(groups, get_interval):
                first, second = map(describe_operation, inversion)
                message = f"the values order {first} before {second}, contrary to {order_name}"
                yield self._make_violation(check, message)

    def _make_violation(self, check: Check, message: str) -> Violation:
        return Violation(check, f"key={self._key}: {message}")

    def _get_complete_state(self) -> State:
        return tuple(len(cell.writes) for cell in self.cells)

    def _decode_absence(self) -> dict[State, list[Read]]:
        """An absent row is not yet inserted or already deleted. Omits reads that may be either."""
        reads_by_state: dict[State, list[Read]] = defaultdict(list)
        owner = next((c for c in self.cells if c.writes and c.writes[-1].is_delete), None)
        for read in self.reads_without_row:
            if owner is None or _is_before((read, True), owner.get_member(len(owner.writes) - 1)):
                reads_by_state[_INITIAL_STATE].append(read)
            elif _is_before(owner.get_member(0), (read, True)):
                reads_by_state[self._get_complete_state()].append(read)
        return reads_by_state

    def _decode_state(self, values: tuple[int, ...], read: Read) -> State | Violation:
        def reject_row(check: Check, problem: str) -> Violation:
            return self._make_violation(check, f"{describe_operation(read)}: {problem}")

        if None in values:
            return reject_row(Check.ROW_ATOMICITY, f"values={values} contain NULL")
        *sums, total, last_amount = values
        state = []
        for writer_index, (cell, value) in enumerate(zip(self.cells, sums, strict=True)):
            if value not in cell.prefix_lengths_by_sum:
                check, problem = cell.explain_value(value)
                return reject_row(check, f"writer_{writer_index}={value} {problem}")
            state.append(cell.prefix_lengths_by_sum[value])
        if total != sum(sums):
            return reject_row(Check.ROW_ATOMICITY, f"total={total}, expected {sum(sums)}")
        last_amounts = [
            cell.writes[count - 1].amount
            for cell, count in zip(self.cells, state, strict=True)
            if count
        ]
        if last_amount not in (last_amounts or [0]):
            problem = f"last_amount={last_amount}, expected one of {last_amounts}"
            return reject_row(Check.ROW_ATOMICITY, problem)
        return tuple(state)

    def _check_final_reads(self, reads_by_state: dict[State, list[Read]]) -> Iterator[Violation]:
        for state, reads in reads_by_state.items():
            for read in (read for read in reads if read.is_final):
                for cell, count in zip(self.cells, state, strict=True):
                    if count < cell.acknowledged_count:
                        write = describe_operation(cell.writes[count])
                        message = f"{describe_operation(read)} lacks the acknowledged {write}"
                        yield self._make_violation(Check.DURABILITY, message)

    def _order_operations(
        self, states: list[State], reads_by_state: dict[State, list[Read]]
    ) -> list[_Group]:
        """Alternates the writes that lead to each of the ascending `states` with its reads."""
        complete_state = self._get_complete_state()
        groups: list[_Group] = []
        for previous, state in itertools.pairwise([_INITIAL_STATE, *states, complete_state]):
            groups.append(
                [
                    cell.get_member(index)
                    for cell, lower, upper in zip(self.cells, previous, state, strict=True)
                    for index in range(lower, upper)
                ]
            )
            groups.append([(read, True) for read in reads_by_state.pop(state, [])])
        return groups


@functools.cache
def _get_padding_checksum(key: int) -> int:
    return zlib.crc32(make_padding(key))


def _find_row_problem(row: Row, read: Read, row_histories: dict[int, _RowHistory]) -> str | None:
    key = row[0]
    if key not in row_histories or not read.lower_key <= key < read.upper_key:
        return "was not written or not requested"
    if key >= 0 and not any(row[1 : len(COLUMNS)]):
        return "exists but contains no write"
    if len(row) > len(COLUMNS) and row[-1] != _get_padding_checksum(key):
        return "has wrong padding"
    return None


def _distribute_read(
    read: Read, row_histories: dict[int, _RowHistory], sorted_keys: list[int], removals: Removals
) -> Iterator[Violation]:
    """Adds `read` to the history of each row that it covers, and checks its set of rows."""
    problems = []
    returned_keys = set()
    for row in read.rows:
        key = row[0]
        problem = "is duplicated" if key in returned_keys else None
        if problem := problem or _find_row_problem(row, read, row_histories):
            problems.append(f"key={key} {problem}")
        else:
            row_histories[key].reads_by_values[tuple(row[1 : len(COLUMNS)])].append(read)
        returned_keys.add(key)
    if read.error is None:
        lower, upper = (
            bisect.bisect_left(sorted_keys, k) for k in (read.lower_key, read.upper_key)
        )
        absent_keys = [key for key in sorted_keys[lower:upper] if key not in returned_keys]
        removable_keys = removals.find_removable_keys(read, absent_keys)
        for key in itertools.filterfalse(removable_keys.__contains__, absent_keys):
            if key < 0:
                problems.append(f"key={key} is missing")
            else:
                row_histories[key].reads_without_row.append(read)
    if problems:
        message = f"{describe_operation(read)}: {problems[0]} ({len(problems)} rows are wrong)"
        yield Violation(Check.ROW_SET, message)


def _check_rows(history: History) -> Iterator[Violation]:
    keys = {key for write in history.writes for key in write.keys}
    sorted_keys = sorted(keys.union(range(-history.header.preloaded_row_count, 0)))
    row_histories = {key: _RowHistory(key) for key in sorted_keys}
    for write in history.writes:
        for key, outcome in zip(write.keys, write.outcomes, strict=True):
            row_histories[key].cells[write.writer_index].add_write(write, outcome)
    removals = Removals(history)
    for read in history.reads:
        yield from _distribute_read(read, row_histories, sorted_keys, removals)
    for operation, removal in removals.find_stale_operations(history.reads):
        message = f"{describe_operation(operation)} used rows after {removal.change} removed them"
        yield Violation(Check.REMOVAL, message)
    for row_history in row_histories.values():
        yield from row_history.find_violations()


def _check_commit_order(history: History) -> Iterator[Violation]:
    """A write commits above every write to any row that was acknowledged before it began."""
    commits = [
        (write.commit_timestamp, write.end, write)
        for write in history.writes
        if write.commit_timestamp and write.end and Outcome.APPLIED in write.outcomes
    ]
    commits.sort(key=lambda commit: (-commit[0], commit[1]))
    first_end, first_write = math.inf, None
    for _, end, write in commits:
        if first_write is not None and first_end < write.start:
            later, earlier = map(describe_operation, (write, first_write))
            yield Violation(Check.COMMIT_ORDER, f"{later} committed at or below {earlier}")
            return
        if write.is_timestamp_exact and end < first_end:
            first_end, first_write = end, write


def _check_majority(history: History) -> Iterator[Violation]:
    for fault in (fault for fault in history.faults if fault.is_majority_down):
        for write in history.writes:
            is_inside = write.end is not None and fault.start < write.start < write.end < fault.end
            if is_inside and Outcome.APPLIED in write.outcomes:
                message = f"{describe_operation(write)} was acknowledged during {fault}"
                yield Violation(Check.MAJORITY, message)


def _check_retention(history: History) -> Iterator[Violation]:
    """A past snapshot may be too old only if a later read of many tablets shows that it is."""
    latest_reads = [
        (read.start, read.timestamp)
        for read in history.reads
        if read.is_latest and read.timestamp and read.upper_key - read.lower_key > 1
    ]
    latest_reads.sort()
    retained_seconds = history.header.history_window_seconds - _RETENTION_MARGIN_SECONDS
    # A removal ends the earlier snapshots of the partitioned table.
    for read in (read for read in history.reads if read.lower_key < PARTITIONED_KEY_BASE):
        is_too_old = read.error is not None and read.error.startswith(("72000", "SNAPSHOT_TOO_OLD"))
        if is_too_old and read.timestamp is not None:
            index = bisect.bisect(latest_reads, (read.end, 0))
            for _, current_timestamp in latest_reads[index : index + 1]:
                if (
                    current_timestamp - read.timestamp
                    < retained_seconds * TIMESTAMP_UNITS_PER_SECOND
                ):
                    message = f"{describe_operation(read)} was refused before {current_timestamp}"
                    yield Violation(Check.RETENTION, f"{message}: {read.error}")


def _check_coverage(history: History) -> Iterator[Violation]:
    """Rejects a history that would pass the other checks vacuously."""
    if not any(read.is_final and read.error is None for read in history.reads):
        yield Violation(Check.COVERAGE, "no final read succeeded")
    if not any(Outcome.APPLIED in write.outcomes for write in history.writes):
        yield Violation(Check.COVERAGE, "no write was acknowledged")


def find_violations(history: History) -> list[Violation]:
    checks = (
        _check_coverage,
        _check_commit_order,
        _check_majority,
        _check_retention,
        _check_rows,
        check_ledger,
        check_ddl_transactions,
        check_dashboards,
        check_timestamp_order,
        check_errors,
    )
    return [violation for check in checks for violation in check(history)]


def summarize_history(history: History) -> str:
    """Counts the operations by result, which shows what a passing history has exercised."""
    counts: Counter[str] = Counter()
    for write in history.writes:
        counts["writes"] += 1
        counts.update(f"written rows, {outcome}" for outcome in write.outcomes)
    for read in history.reads:
        if read.error is None:
            counts[f"reads, {'latest' if read.is_latest else 'past'}"] += 1
            counts["read rows"] += len(read.rows)
    counts.update(f"faults, {fault.name}" for fault in history.faults)
    for change in history.catalog_changes:
        outcome = "applied" if change.error is None else change.error.split(":")[0]
        counts[f"catalog changes, {change.kind}, {outcome}"] += 1
    counts.update(f"transactions, {each.method}, {each.outcome}" for each in history.transactions)
    counts.update(f"DDL, {each.method}, {each.outcome}" for each in history.ddl_transactions)
    counts.update(f"ledger reads, {each.method}" for each in history.ledger_reads if not each.error)
    counts.update(f"probes, {each.client}" for each in history.ddl_probes if not each.error)
    counts.update(
        f"dashboard changes, {'repeated' if each.attempt_errors else each.method}"
        for each in history.dashboard_changes
    )
    counts.update(
        f"dashboard queries, {each.name}" for each in history.dashboard_queries if not each.error
    )
    for operation in history.list_requests():
        if operation.error is not None:
            counts[f"errors, {operation.client}, {operation.error.split(':')[0]}"] += 1
    return "\n".join(f"{count:>10}  {name}" for name, count in sorted(counts.items()))
