"""Checks that hold for the requests of all workloads together."""

import bisect
import itertools
from collections.abc import Iterator

from history.record import History, Outcome, Request, Write
from history.violation import Check, Violation

# No fault may make a request fail as if it, or the stored data, were invalid.
_UNEXPECTED_ERROR_PREFIXES = ("XX", "21", "22", "CORRUPTION", "INTERNAL", "INVALID_ARGUMENT")


def _describe_request(request: Request) -> str:
    return f"{type(request).__name__}({request.client} start={request.start} end={request.end})"


def check_timestamp_order(history: History) -> Iterator[Violation]:
    """A commit is above, and a latest snapshot of many tablets at or above, every timestamp that
    any client had received for any table before it began."""
    applied_writes = [write for write in history.writes if Outcome.APPLIED in write.outcomes]
    commits = [
        (request.commit_timestamp, request)
        for request in (*applied_writes, *history.transactions, *history.dashboard_changes)
        if request.commit_timestamp and request.end
    ]
    snapshots = [
        (query.timestamp, query)
        for query in history.dashboard_queries
        if query.is_latest and query.timestamp and query.error is None
    ]
    received = sorted([*commits, *snapshots], key=lambda item: item[1].end)
    ends = [request.end for _, request in received]
    maxima = list(itertools.accumulate(received, lambda *pair: max(pair, key=lambda item: item[0])))
    for items, margin in ((commits, 1), (snapshots, 0)):
        for timestamp, request in items:
            if index := bisect.bisect_left(ends, request.start):
                bound, earlier = maxima[index - 1]
                # `commit_order` reports two writes of the main table.
                are_writes = isinstance(request, Write) and isinstance(earlier, Write)
                if timestamp < bound + margin and not are_writes:
                    yield Violation(
                        Check.TIMESTAMP_ORDER,
                        f"{_describe_request(request)} has timestamp={timestamp}, "
                        f"after {_describe_request(earlier)} had returned {bound}",
                    )


def check_errors(history: History) -> Iterator[Violation]:
    for request in history.list_requests():
        if (request.error or "").startswith(_UNEXPECTED_ERROR_PREFIXES):
            yield Violation(
                Check.UNEXPECTED_ERROR, f"{_describe_request(request)}: {request.error}"
            )
