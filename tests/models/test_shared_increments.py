"""One cell of a tablet's work queue: no increment overflows after its vote.

The model is that of src/tablet/apply/increment_bounds.h. Each log entry has the next timestamp,
and a commit timestamp is any from the prepare's up to the decision's.
"""

from typing import NamedTuple

import pytest
from models.state_search import find_counterexample

LIMIT = 3
# Each is an amount to add, or a value to set.
OPERATIONS = (("add", 1), ("add", 2), ("add", -2), ("set", 2))
WORK_COUNT = 4


class Work(NamedTuple):
    # The timestamp of its entry. That of ordered work is final.
    timestamp: int
    is_voted: bool
    operation: tuple


class State(NamedTuple):
    value: int
    clock: int = 0
    work_count: int = 0
    prepared: tuple = ()
    ordered: tuple = ()
    parked: tuple = ()
    has_overflow: bool = False


def is_checked(work):
    return work.is_voted and work.operation[0] == "add"


def is_vote_yes(state, work, omitted_rule):
    others = state.prepared + (state.ordered if omitted_rule != "count_ordered" else ())
    others += state.parked if omitted_rule != "count_parked" else ()
    protects_others = any(map(is_checked, state.prepared)) and omitted_rule != "bound_assignments"
    if not is_checked(work) and not protects_others:
        return True
    if not others:
        return abs(state.value + work.operation[1]) <= LIMIT
    operations = [other.operation for other in (work, *others)]
    margin = sum(abs(amount) for kind, amount in operations if kind == "add")
    margin += max((abs(value) for kind, value in operations if kind == "set"), default=0)
    return abs(state.value) + margin <= LIMIT


def execute_work(state, omitted_rule):
    """Resumes parked work, and executes whatever no undecided transaction can precede."""

    def is_locked_out(work):
        return omitted_rule != "park_later_writes" and any(
            is_checked(voter) and voter.timestamp < work.timestamp for voter in state.prepared
        )

    resumed = [
        work._replace(timestamp=state.clock) for work in state.parked if not is_locked_out(work)
    ]
    ordered = sorted((*state.ordered, *resumed), key=lambda work: work[:2])
    value, has_overflow = state.value, state.has_overflow
    while ordered and all(ordered[0].timestamp < voter.timestamp for voter in state.prepared):
        work = ordered.pop(0)
        kind, operand = work.operation
        result = value + operand if kind == "add" else operand
        if abs(result) <= LIMIT:
            value = result
        else:
            has_overflow |= work.is_voted
    parked = tuple(filter(is_locked_out, state.parked))
    return state._replace(
        value=value, ordered=tuple(ordered), parked=parked, has_overflow=has_overflow
    )


def list_entries(state, omitted_rule):
    state = state._replace(clock=state.clock + 1)
    for voter in state.prepared:
        decided = state._replace(prepared=tuple(work for work in state.prepared if work != voter))
        yield f"abort {voter}", decided
        for timestamp in range(voter.timestamp, state.clock):
            ordered = (*state.ordered, voter._replace(timestamp=timestamp))
            yield f"commit {voter} at {timestamp}", decided._replace(ordered=ordered)
    if state.work_count == WORK_COUNT:
        return
    state = state._replace(work_count=state.work_count + 1)
    for operation in OPERATIONS:
        write = Work(state.clock, False, operation)
        yield f"write {operation}", state._replace(parked=(*state.parked, write))
        voter = Work(state.clock, True, operation)
        if is_vote_yes(state, voter, omitted_rule):
            yield f"prepare {operation}", state._replace(prepared=(*state.prepared, voter))


def check_model(omitted_rule=None):
    def list_transitions(state):
        for action, successor in list_entries(state, omitted_rule):
            yield action, execute_work(successor, omitted_rule)

    def find_violation(state, is_terminal):
        if state.has_overflow:
            return "overflow after a vote"
        return "unexecuted work" if is_terminal and (state.ordered or state.parked) else None

    initial_states = [State(value) for value in range(-LIMIT, LIMIT + 1)]
    return find_counterexample(initial_states, list_transitions, find_violation)


def test_no_increment_overflows_after_its_vote():
    assert check_model() is None


@pytest.mark.parametrize(
    "omitted_rule", ["park_later_writes", "count_parked", "count_ordered", "bound_assignments"]
)
def test_each_rule_is_necessary(omitted_rule):
    assert check_model(omitted_rule)[0] == "overflow after a vote"
