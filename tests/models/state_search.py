"""Exhaustive breadth-first search of a finite state machine."""

from collections import deque


def find_counterexample(initial_states, list_transitions, find_violation):
    """Returns the first violation and the shortest trace to it, or None if there is none.

    `list_transitions(state)` yields pairs of an action's name and its successor state.
    `find_violation(state, is_terminal)` returns a description or None.
    """
    parents = dict.fromkeys(initial_states)
    queue = deque(parents)
    while queue:
        state = queue.popleft()
        transitions = [pair for pair in list_transitions(state) if pair[1] != state]
        if violation := find_violation(state, not transitions):
            trace = []
            while parents[state]:
                state, action = parents[state]
                trace.append(action)
            return violation, trace[::-1]
        for action, successor in transitions:
            if successor not in parents:
                parents[successor] = (state, action)
                queue.append(successor)
    print(f"state_count={len(parents)}")
    return None


def replace_item(items, index, value):
    return (*items[:index], value, *items[index + 1 :])
