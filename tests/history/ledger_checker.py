"""Checks the transactions and reads of the ledger, one group at a time (see ledger_schema.py).

A read shows which transactions precede it. Timestamps, real time and what each transaction was told
add further constraints, and all of them together must allow one serial order.
"""

import graphlib
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

from history.ledger_schema import (
    CONFLICT_FREE_METHODS,
    GROUP_KEY_COUNT,
    get_amount,
    get_lower_key,
    is_counter,
)
from history.record import History, LedgerRead, Outcome, Transaction
from history.violation import Check, Violation


class _ViolationError(Exception):
    """Ends the check of a group, whose further violations would be consequences."""

    def __init__(self, check: Check, message: str) -> None:
        self.violation = Violation(check, message)


@dataclass(eq=False)
class _Snapshot:
    read: LedgerRead
    # The numbers of the transactions that write a counter which was read.
    included: set[int] = field(default_factory=set)
    excluded: set[int] = field(default_factory=set)


# A transaction's number, or a snapshot.
type _Node = int | _Snapshot
# The first node precedes the second.
type _Edge = tuple[_Node, _Node]


class _GroupChecker:
    def __init__(self, transactions: list[Transaction], reads: list[LedgerRead]) -> None:
        self._transactions = {each.number: each for each in transactions}
        self._reads = reads
        self._writers: dict[int, set[int]] = defaultdict(set)
        for transaction in transactions:
            for key in transaction.keys:
                self._writers[key].add(transaction.number)
        self._snapshots: list[_Snapshot] = []
        # Those that were acknowledged or seen.
        self._committed = {each.number: each for each in transactions if _is_acknowledged(each)}

    def check_group(self) -> None:
        self._snapshots = [self._decode_read(read) for read in self._reads]
        self._check_real_time()
        self._check_duplicate_key_errors()
        for snapshot in self._snapshots:
            self._check_registers(snapshot)
        predecessors: dict[_Node, set[_Node]] = defaultdict(set)
        for check, edges in (
            (Check.SNAPSHOT, self._order_by_snapshots()),
            (Check.SNAPSHOT, self._order_by_timestamps()),
            (Check.LINEARIZABILITY, self._order_by_real_time()),
            (Check.REPORTED_RESULT, self._order_by_prior_values()),
            (Check.GUARD, self._order_by_guards()),
        ):
            for earlier, later in edges:
                predecessors[later].add(earlier)
            try:
                graphlib.TopologicalSorter(predecessors).prepare()
            except graphlib.CycleError as error:
                cycle = " precedes ".join(map(self._describe_node, error.args[1]))
                raise _ViolationError(check, cycle) from None

    def _describe_node(self, node: _Node) -> str:
        return str(node.read if isinstance(node, _Snapshot) else self._transactions[node])

    def _decode_counter(self, key: int, value: int, observer: LedgerRead | Transaction) -> set[int]:
        """Returns the transactions that `value` contains."""
        numbers = {number for number in self._writers[key] if value & get_amount(number)}
        if sum(map(get_amount, numbers)) != value:
            message = f"key={key} value={value} is no sum of distinct writes, in {observer}"
            raise _ViolationError(Check.EXACTLY_ONCE, message)
        for transaction in (self._transactions[number] for number in numbers):
            if transaction.outcome == Outcome.NOT_APPLIED:
                raise _ViolationError(Check.NOT_APPLIED, f"{observer} contains {transaction}")
            if transaction.start > observer.end:
                message = f"{observer} contains the later {transaction}"
                raise _ViolationError(Check.LINEARIZABILITY, message)
        return numbers

    def _decode_read(self, read: LedgerRead) -> _Snapshot:
        values = {row[0]: row[1] for row in read.rows}
        keys = range(read.lower_key, read.upper_key)
        if len(values) != len(read.rows) or not values.keys() <= set(keys):
            raise _ViolationError(Check.ROW_SET, f"{read} has a duplicate or unrequested row")
        snapshot = _Snapshot(read)
        for key in filter(is_counter, keys):
            numbers = self._decode_counter(key, values.get(key, 0), read)
            snapshot.included |= numbers
            snapshot.excluded |= self._writers[key] - numbers
        for number in snapshot.included & snapshot.excluded:
            message = f"{read} contains a part of {self._transactions[number]}"
            raise _ViolationError(Check.ATOMICITY, message)
        self._committed |= {number: self._transactions[number] for number in snapshot.included}
        return snapshot

    def _check_real_time(self) -> None:
        """A latest read contains whatever was acknowledged or seen, in any row, before it began."""
        for number, transaction in self._committed.items():
            witnesses: list[LedgerRead | Transaction] = [
                each.read for each in self._snapshots if number in each.included
            ]
            witnesses += [transaction] if _is_acknowledged(transaction) else []
            witness = min(witnesses, key=lambda each: each.end)
            for read in (each.read for each in self._snapshots if number in each.excluded):
                if read.is_latest and witness.end < read.start:
                    check = Check.DURABILITY if read.is_final else Check.LINEARIZABILITY
                    raise _ViolationError(check, f"{read} lacks {transaction}, after {witness}")

    def _list_competitors(self, transaction: Transaction) -> list[Transaction]:
        """The others that committed with the same register and at least the same version."""
        return [
            other
            for other in self._committed.values()
            if other is not transaction
            and other.guard_key == transaction.guard_key
            and other.guard_version >= transaction.guard_version
        ]

    def _check_duplicate_key_errors(self) -> None:
        for transaction in self._transactions.values():
            if transaction.has_passed_guard is False and not any(
                other.start < transaction.end for other in self._list_competitors(transaction)
            ):
                raise _ViolationError(Check.GUARD, f"no committed write explains {transaction}")

    def _check_registers(self, snapshot: _Snapshot) -> None:
        """A register has the greatest version, from a transaction that was not told otherwise."""
        read = snapshot.read
        registers = {row[0]: (row[1], row[2]) for row in read.rows}
        included = [self._transactions[number] for number in snapshot.included]
        for key in itertools.filterfalse(is_counter, range(read.lower_key, read.upper_key)):
            writers = [each for each in included if each.guard_key == key]
            max_version = max((each.guard_version for each in writers), default=0)
            latest = [each for each in writers if each.guard_version == max_version]
            winners = [each for each in latest if each.has_passed_guard] or [
                each for each in latest if each.has_passed_guard is None
            ]
            expected = [(each.number, max_version) for each in winners] if writers else [(0, 0)]
            if registers.get(key, (0, 0)) not in expected:
                message = f"register {key} in {read} is not one of {expected}, after {writers}"
                raise _ViolationError(Check.GUARD, message)

    def _order_by_snapshots(self) -> Iterator[_Edge]:
        for snapshot in self._snapshots:
            yield from ((number, snapshot) for number in snapshot.included)
            yield from ((snapshot, number) for number in snapshot.excluded & self._committed.keys())

    def _order_by_timestamps(self) -> Iterator[_Edge]:
        """At one timestamp, the transactions precede the snapshots."""
        nodes: dict[tuple[int, bool], list[_Node]] = defaultdict(list)
        for number, transaction in self._committed.items():
            if transaction.commit_timestamp is not None:
                nodes[transaction.commit_timestamp, False].append(number)
        for snapshot in self._snapshots:
            if snapshot.read.timestamp is not None:
                nodes[snapshot.read.timestamp, True].append(snapshot)
        for earlier, later in itertools.pairwise(sorted(nodes)):
            yield from itertools.product(nodes[earlier], nodes[later])

    def _order_by_real_time(self) -> Iterator[_Edge]:
        """Real time orders only the transactions that share a row."""
        for first, second in itertools.permutations(self._committed.values(), 2):
            if _is_acknowledged(first) and first.end < second.start:
                if not set(first.keys).isdisjoint(second.keys):
                    yield first.number, second.number

    def _order_by_prior_values(self) -> Iterator[_Edge]:
        for number, transaction in self._committed.items():
            for key, value in transaction.prior_values:
                earlier_numbers = self._decode_counter(key, value, transaction)
                later_numbers = self._writers[key] - earlier_numbers - {number}
                yield from ((other, number) for other in earlier_numbers)
                yield from ((number, other) for other in later_numbers & self._committed.keys())
                for other in earlier_numbers - self._committed.keys():
                    message = f"{transaction} saw {self._transactions[other]}, which no read has"
                    raise _ViolationError(Check.REPORTED_RESULT, message)

    def _order_by_guards(self) -> Iterator[_Edge]:
        for number, transaction in self._committed.items():
            if transaction.has_passed_guard:
                yield from ((number, other.number) for other in self._list_competitors(transaction))


def _is_acknowledged(transaction: Transaction) -> bool:
    return transaction.outcome == Outcome.APPLIED


def _split_reads(reads: Iterable[LedgerRead]) -> dict[int, list[LedgerRead]]:
    """Returns the reads of each group, by its first key. A final read covers all groups."""
    reads_by_group = defaultdict(list)
    for read in reads:
        if not read.is_final:
            reads_by_group[read.lower_key - read.lower_key % GROUP_KEY_COUNT].append(read)
            continue
        parts = {
            key: replace(read, lower_key=key, upper_key=key + GROUP_KEY_COUNT, rows=[])
            for key in range(read.lower_key, read.upper_key, GROUP_KEY_COUNT)
        }
        for row in read.rows:
            parts[row[0] - row[0] % GROUP_KEY_COUNT].rows.append(row)
        for key, part in parts.items():
            reads_by_group[key].append(part)
    return reads_by_group


def check_ledger(history: History) -> Iterator[Violation]:
    reads = [read for read in history.ledger_reads if read.error is None]
    if any(client.startswith("ledger_") for client in history.header.clients):
        if not any(read.is_final for read in reads):
            yield Violation(Check.COVERAGE, "no final read of the ledger succeeded")
        if not any(map(_is_acknowledged, history.transactions)):
            yield Violation(Check.COVERAGE, "no transaction was acknowledged")
    transactions_by_group = defaultdict(list)
    for transaction in history.transactions:
        transactions_by_group[get_lower_key(transaction.number)].append(transaction)
        is_conflict = (transaction.error or "").startswith("40001: could not serialize access")
        if is_conflict and transaction.method in CONFLICT_FREE_METHODS:
            yield Violation(Check.STREAM_CONFLICT, str(transaction))
    reads_by_group = _split_reads(reads)
    for key in sorted(transactions_by_group.keys() | reads_by_group.keys()):
        try:
            _GroupChecker(transactions_by_group[key], reads_by_group[key]).check_group()
        except _ViolationError as error:
            yield error.violation
