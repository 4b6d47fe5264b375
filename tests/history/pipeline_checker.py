"""Checks that a session's pipelined writes to a row apply in order, and at most once.

Each burst has its own keys. Replaying its outcomes gives the rows that each key can have.
"""

from collections import defaultdict
from collections.abc import Iterator

from history.record import Burst, History
from history.violation import Check, Violation

BURST_KEY_COUNT = 12

# The total and the last amount, or None for an absent row.
type _State = tuple[int, int] | None


def _apply_operation(state: _State, kind: str, amount: int) -> tuple[str, _State]:
    """Returns the outcome and the next state."""
    if state is None:
        return (
            ("INSERTED", (amount, amount)) if kind in ("INSERT", "UPSERT") else ("NOT_FOUND", None)
        )
    if kind == "INSERT":
        return "DUPLICATE_KEY", state
    return ("DELETED", None) if kind == "DELETE" else ("UPDATED", (state[0] + amount, amount))


def _replay_burst(burst: Burst) -> dict[int, set[_State]]:
    """Returns the possible states of each key. There is none if its outcomes are contradictory."""
    states: dict[int, set[_State]] = defaultdict(lambda: {None})
    for key, kind, amount, outcome in burst.operations:
        results = [_apply_operation(state, kind, amount) for state in states[key]]
        if outcome == "UNKNOWN":
            states[key] |= {state for _, state in results}
        elif outcome != "NOT_APPLIED":
            states[key] = {state for expected, state in results if expected == outcome}
    return states


def _describe_writes(burst: Burst, key: int) -> str:
    operations = [operation[1:] for operation in burst.operations if operation[0] == key]
    return f"key={key} of {burst.client} {burst.method} start={burst.start} after {operations}"


def check_pipelines(history: History) -> Iterator[Violation]:
    reads = [read for read in history.burst_reads if read.error is None]
    if "pipeline_writer" in history.header.clients:
        if not any(read.is_final and read.rows for read in reads):
            yield Violation(Check.COVERAGE, "no final read returned the rows of a burst")
    reads_by_burst = defaultdict(list)
    for read in reads:
        rows = {key: (total, last_amount) for key, total, last_amount in read.rows}
        for lower_key in range(read.lower_key, read.upper_key, BURST_KEY_COUNT):
            reads_by_burst[lower_key].append((read, rows))
    for burst in history.bursts:
        for key, states in _replay_burst(burst).items():
            if not states:
                message = f"no row is possible for {_describe_writes(burst, key)}"
                yield Violation(Check.SESSION_ORDER, message)
                continue
            for read, rows in reads_by_burst[burst.lower_key]:
                if rows.get(key) not in states:
                    message = (
                        f"{read.client} read {rows.get(key)} for {_describe_writes(burst, key)}"
                    )
                    yield Violation(Check.SESSION_ORDER, message)
