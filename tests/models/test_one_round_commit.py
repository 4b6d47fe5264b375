"""One attempt of the commit protocol with one round, as in docs/internals/transactions.md.

Each tablet is a linearizable log, and tablet 0 is the home. A message that was sent can arrive at
any later time, repeatedly or never. Recoveries start at any time after the home's prepare.
"""

from typing import NamedTuple

import pytest
from models.state_search import find_counterexample, replace_item

HOME = 0
YES_VOTES = ("timely", "late")
# At the promised timestamp, and at the greatest prepare timestamp.
COMMITS = ("commit_promised", "commit_late")
DECISIONS = (*COMMITS, "abort")


class Tablet(NamedTuple):
    # Also "open", and "forgotten" once the record of a decision has expired.
    status: str = "open"
    is_fenced: bool = False
    is_pinned: bool = False
    is_lost: bool = False


class State(NamedTuple):
    tablets: tuple
    # By tablet, what the coordinator has received, or None.
    votes: tuple
    # Each is None before its start. It then tells whether it pins, and has the replies by tablet.
    recoveries: tuple
    coordinator_decision: str | None = None
    has_coordinator_crashed: bool = False
    client_result: str | None = None
    # The decisions that the home has logged and sent.
    forced_decisions: frozenset = frozenset()
    # Pairs of a tablet that is not lost and a decision that it has applied.
    applied_decisions: frozenset = frozenset()


class Model(NamedTuple):
    tablet_count: int
    recovery_count: int = 1
    # A tablet other than the home is declared lost, which may abort an acknowledged commit.
    loses_tablet: bool = False
    omitted_rule: str | None = None


def update_tablet(state, index, **fields):
    tablet = state.tablets[index]._replace(**fields)
    applied = state.applied_decisions
    if tablet.is_lost:
        applied = frozenset(pair for pair in applied if pair[0] != index)
    elif tablet.status in DECISIONS:
        applied |= {(index, tablet.status)}
    return state._replace(
        tablets=replace_item(state.tablets, index, tablet), applied_decisions=applied
    )


def apply_decision(state, index, decision):
    status = state.tablets[index].status
    if status in YES_VOTES or (status == "open" and decision == "abort"):
        return update_tablet(state, index, status=decision)
    return state


def accepts_coordinator_decision(model, state, index):
    tablet = state.tablets[index]
    if state.coordinator_decision == "abort":
        return not tablet.is_pinned or model.omitted_rule == "pin_ignores_abort"
    # An abort that follows a late vote, which no recovery can contradict.
    if state.coordinator_decision == "certain_abort":
        return True
    return not tablet.is_fenced or model.omitted_rule == "fence_ignores_commit"


def list_coordinator_steps(model, state):
    yield (
        "coordinator crashes",
        state._replace(
            has_coordinator_crashed=True,
            coordinator_decision=None,
            votes=(None,) * len(state.votes),
        ),
    )
    decision = state.coordinator_decision
    if decision is None:
        yield "coordinator aborts", state._replace(coordinator_decision="abort")
        if "late" in state.votes or model.omitted_rule == "failure_needs_logged_abort":
            yield (
                "coordinator fails at once",
                state._replace(coordinator_decision="certain_abort", client_result="failed"),
            )
        if all(vote in YES_VOTES for vote in state.votes):
            is_timely = "late" not in state.votes
            is_final = is_timely or model.omitted_rule == "late_vote_needs_decision"
            yield (
                "coordinator commits",
                state._replace(
                    coordinator_decision=COMMITS[not is_timely],
                    client_result="committed" if is_final else None,
                ),
            )
    statuses = [tablet.status for tablet in state.tablets if not tablet.is_lost]
    if decision is not None and state.client_result is None:
        if any(status in COMMITS for status in statuses):
            yield "client learns of commit", state._replace(client_result="committed")
        if decision == "abort" and "abort" in statuses:
            yield "client learns of abort", state._replace(client_result="failed")


def list_tablet_steps(model, state, index):
    tablet = state.tablets[index]
    if tablet.status == "open":
        for vote in (*YES_VOTES, "abort"):
            yield f"{index} votes {vote}", update_tablet(state, index, status=vote)
    if tablet.status in YES_VOTES and not (
        state.coordinator_decision or state.has_coordinator_crashed
    ):
        votes = replace_item(state.votes, index, tablet.status)
        yield f"vote of {index} arrives", state._replace(votes=votes)
    if state.coordinator_decision and accepts_coordinator_decision(model, state, index):
        decision = state.coordinator_decision.removeprefix("certain_")
        yield f"{index} gets {decision}", apply_decision(state, index, decision)
    for decision in state.forced_decisions:
        yield f"{index} gets forced {decision}", apply_decision(state, index, decision)
    if index == HOME and tablet.status in DECISIONS:
        forced = state.forced_decisions | {tablet.status}
        yield "home sends its decision", state._replace(forced_decisions=forced)
    is_resolved = all(
        other.is_lost or other.status in (*DECISIONS, "forgotten") for other in state.tablets
    )
    may_forget_commit = is_resolved or model.omitted_rule == "keep_commit_until_resolved"
    if tablet.status == "abort" or (tablet.status in COMMITS and may_forget_commit):
        yield f"{index} forgets", update_tablet(state, index, status="forgotten")
    if index == HOME and tablet.status in ("open", "forgotten"):
        # A prepared tablet fences the home, and takes any state without a vote for an abort.
        if any(other.status in YES_VOTES and not other.is_lost for other in state.tablets):
            fenced = apply_decision(state, HOME, "abort")
            forced = state.forced_decisions | {"abort"}
            yield "home has no vote", fenced._replace(forced_decisions=forced)
    if model.loses_tablet and index == model.tablet_count - 1:
        yield f"{index} is lost", update_tablet(state, index, is_lost=True)


def choose_decision(model, replies):
    """Returns None while the fence replies allow no decision."""
    for reply in replies:
        if reply in COMMITS:
            return reply
    if "abort" in replies or "forgotten" in replies:
        return "abort"
    if None in replies:
        return "abort" if model.omitted_rule == "wait_for_all_replies" else None
    return "commit_promised" if set(replies) == {"timely"} else "abort"


def list_recovery_steps(model, state, recovery_index):
    def update_replies(base, pins, replies):
        recoveries = replace_item(base.recoveries, recovery_index, (pins, replies))
        return base._replace(recoveries=recoveries)

    other_replies = (None,) * (model.tablet_count - 1)
    if state.recoveries[recovery_index] is None:
        if state.tablets[HOME].status in YES_VOTES:
            replies = (state.tablets[HOME].status, *other_replies)
            fenced = update_tablet(state, HOME, is_fenced=True)
            yield "home fences itself", update_replies(fenced, False, replies)
        return
    pins, replies = state.recoveries[recovery_index]
    for index, tablet in enumerate(state.tablets):
        if replies[index] is not None:
            continue
        if tablet.is_lost:
            fenced, reply = state, "lost"
        else:
            reply = "abort" if tablet.status == "open" else tablet.status
            fenced = update_tablet(state, index, is_fenced=True, status=reply)
            if pins and reply in YES_VOTES:
                fenced = update_tablet(fenced, index, is_pinned=True)
        new_replies = replace_item(replies, index, reply)
        yield f"home fences {index}", update_replies(fenced, pins, new_replies)
    decision = choose_decision(model, replies)
    is_vote_count = decision == "commit_promised" and decision not in replies
    if is_vote_count and not pins and model.omitted_rule != "pin_before_commit":
        yield "home begins to pin", update_replies(state, True, (replies[HOME], *other_replies))
    elif decision:
        yield f"home logs {decision}", apply_decision(state, HOME, decision)


def find_violation(state, is_terminal):
    decisions = {decision for _, decision in state.applied_decisions}
    if len(decisions) > 1:
        return "different decisions"
    has_lost_tablet = any(tablet.is_lost for tablet in state.tablets)
    if state.client_result == "committed" and "abort" in decisions and not has_lost_tablet:
        return "acknowledged commit is aborted"
    if state.client_result == "failed" and decisions & set(COMMITS):
        return "failed commit is applied"
    if any(t.is_pinned for t in state.tablets) and "open" in (t.status for t in state.tablets):
        return "a vote is pinned although the coordinator may need to abort a missing one"
    if is_terminal and any(t.status in YES_VOTES and not t.is_lost for t in state.tablets):
        return "undecided"
    return None


def check_model(model):
    def list_transitions(state):
        if not state.has_coordinator_crashed:
            yield from list_coordinator_steps(model, state)
        for index, tablet in enumerate(state.tablets):
            if not tablet.is_lost:
                yield from list_tablet_steps(model, state, index)
        for index in range(model.recovery_count):
            yield from list_recovery_steps(model, state, index)

    count = model.tablet_count
    initial = State((Tablet(),) * count, (None,) * count, (None,) * model.recovery_count)
    return find_counterexample([initial], list_transitions, find_violation)


@pytest.mark.parametrize(
    "model", [Model(3), Model(2, recovery_count=2), Model(3, loses_tablet=True)]
)
def test_all_tablets_and_the_client_agree(model):
    assert check_model(model) is None


@pytest.mark.parametrize(
    "model",
    [
        Model(2, omitted_rule="pin_ignores_abort"),
        Model(2, omitted_rule="pin_before_commit"),
        Model(2, omitted_rule="fence_ignores_commit"),
        Model(2, omitted_rule="late_vote_needs_decision"),
        Model(2, omitted_rule="keep_commit_until_resolved"),
        Model(2, omitted_rule="wait_for_all_replies"),
        Model(2, omitted_rule="failure_needs_logged_abort"),
    ],
)
def test_each_rule_is_necessary(model):
    assert check_model(model) is not None
