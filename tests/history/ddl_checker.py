"""Checks that DDL commits with its transaction's writes, and is in force once acknowledged.

Each change gives its subject a new value, so a probe identifies the change that it saw.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from history.record import DdlProbe, DdlTransaction, History, Outcome
from history.violation import Check, Violation

# The subject that consists of rows. Unlike a catalog entry, it changes at one instant for everyone.
CONTENTS = "contents"
UNDEFINED_TABLE = "42P01"


def _check_subject(
    subject: str, changes: list[DdlTransaction], probes: list[DdlProbe]
) -> Iterator[Violation]:
    initial_state = DdlTransaction("", "initial_state", -1, subject, 0, Outcome.APPLIED, -1)
    changes_by_value = {change.value: change for change in [initial_state, *changes]}
    # When each value was first known to be in force. An unknown outcome has no such bound.
    deadlines = {
        value: change.end if change.outcome == Outcome.APPLIED else math.inf
        for value, change in changes_by_value.items()
    }
    observations = []
    for probe in probes:
        if [count for _, count in probe.value_counts] != [probe.expected_row_count]:
            yield Violation(Check.DDL_ATOMICITY, f"{probe} shows a part of a transaction")
            continue
        change = changes_by_value.get(probe.value_counts[0][0])
        if change is None or change.start > probe.end:
            yield Violation(Check.STALE_CATALOG, f"no earlier change explains {probe}")
        elif change.outcome == Outcome.NOT_APPLIED:
            yield Violation(Check.NOT_APPLIED, f"{probe} shows {change}")
        else:
            observations.append((probe, change))
            if subject == CONTENTS:
                deadlines[change.value] = min(deadlines[change.value], probe.end)
    ordered = sorted(changes_by_value.values(), key=lambda change: deadlines[change.value])
    newest_changes = list(
        itertools.accumulate(ordered, lambda *pair: max(pair, key=lambda change: change.start))
    )
    for probe, change in observations:
        count = bisect.bisect_left(ordered, probe.start, key=lambda each: deadlines[each.value])
        if count > 0 and deadlines[change.value] < (newest := newest_changes[count - 1]).start:
            yield Violation(Check.STALE_CATALOG, f"{probe} shows {change}, after {newest}")


def check_ddl_transactions(history: History) -> Iterator[Violation]:
    changes, probes = defaultdict(list), defaultdict(list)
    for change in history.ddl_transactions:
        changes[change.subject].append(change)
        if change.method == "failed_reload" and change.outcome == Outcome.APPLIED:
            yield Violation(Check.DDL_ATOMICITY, f"{change} committed with a duplicate key")
    for probe in history.ddl_probes:
        if probe.error is None:
            probes[probe.subject].append(probe)
    for request in (*history.ddl_probes, *history.transactions, *history.ledger_reads):
        if (request.error or "").startswith(UNDEFINED_TABLE):
            yield Violation(Check.UNDEFINED_TABLE, f"the tables of {request} always exist")
    if "ddl_changer" in history.header.clients:
        if not (probes and any(each.outcome == Outcome.APPLIED for each in changes[CONTENTS])):
            yield Violation(Check.COVERAGE, "no DDL transaction with writes was observed")
    for subject, subject_probes in probes.items():
        yield from _check_subject(subject, changes[subject], subject_probes)
