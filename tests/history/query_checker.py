"""Checks that the scan cache, an index and an exchange change no result."""

from collections.abc import Iterator

from history.record import History
from history.violation import Check, Violation


def check_queries(history: History) -> Iterator[Violation]:
    covered_clients = {each.client for each in history.comparisons if each.expected_row_count > 0}
    for client in history.header.clients:
        if client.startswith("query_") and client not in covered_clients:
            yield Violation(Check.COVERAGE, f"{client} compared no rows")
    for comparison in history.comparisons:
        if comparison.missing_rows or comparison.unexpected_rows:
            yield Violation(Check.QUERY_RESULT, str(comparison))
