"""Replays the changes of the dashboards' table, and recomputes every answer with DuckDB.

A query's timestamp determines the writers' positions (see dashboard_schema.py). A change that was
repeated has no known timestamp, so each position that real time allows for it is tried.
"""

import bisect
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import duckdb
import numpy as np

from history.dashboard_schema import (
    COLUMNS,
    QUERIES,
    ROW_COUNT,
    STATUSES,
    WRITER_COUNT,
    make_initial_row,
)
from history.record import DashboardChange, DashboardQuery, History
from history.violation import Check, Violation

_NULL_VALUE = np.iinfo(np.int64).min
_STATUS_CASES = " ".join(f"WHEN {index} THEN '{name}'" for index, name in enumerate(STATUSES))
_SOURCE = (
    f"(SELECT * REPLACE (CASE status {_STATUS_CASES} END AS status, "
    f"nullif(weight, {_NULL_VALUE}) AS weight) FROM slots WHERE id >= 0) AS parcels"
)


def _sort_rows(name: str, rows: Sequence[Sequence[Any]]) -> list[list[Any]]:
    lists = [list(row) for row in rows]
    return lists if "ORDER BY" in QUERIES[name] else sorted(lists, key=repr)


class ParcelModel:
    """One array per column, indexed by key, which DuckDB reads in place."""

    def __init__(self, changes_by_writer: list[list[DashboardChange]]) -> None:
        self._changes_by_writer = changes_by_writer
        keys = (row[0] for each in itertools.chain(*changes_by_writer) for row in each.rows)
        key_count = max(ROW_COUNT, max(keys, default=0) + 1)
        self._columns = np.full((len(COLUMNS), key_count), _NULL_VALUE)
        self._columns[:, :ROW_COUNT] = np.array([*map(make_initial_row, range(ROW_COUNT))]).T
        # For each applied change, its keys and their previous values.
        self._undo_logs: list[list[tuple[list[int], Any]]] = [[] for _ in changes_by_writer]
        self._database = duckdb.connect(config={"threads": 1})
        self._database.register("slots", dict(zip(COLUMNS, self._columns, strict=True)))

    def evaluate_query(self, query: DashboardQuery, positions: Sequence[int]) -> list[list[Any]]:
        for changes, undo_log, position in zip(
            self._changes_by_writer, self._undo_logs, positions, strict=True
        ):
            while len(undo_log) > position:
                keys, values = undo_log.pop()
                self._columns[:, keys] = values
            for change in changes[len(undo_log) : position]:
                keys = [row[0] for row in change.rows] + change.deleted_keys
                undo_log.append((keys, self._columns[:, keys]))
                self._columns[:, change.deleted_keys] = _NULL_VALUE
                for row in change.rows:
                    self._columns[:, row[0]] = [_NULL_VALUE if v is None else v for v in row]
        statement = QUERIES[query.name].format(table=_SOURCE, **query.parameters)
        return _sort_rows(query.name, self._database.execute(statement).fetchall())


class _WriterTimeline:
    def __init__(self, changes: list[DashboardChange]) -> None:
        self._starts = [change.start for change in changes]
        self._ends = [math.inf if change.error else change.end for change in changes]
        # Each change's timestamp lies between the nearest known ones.
        lower_bounds = (change.commit_timestamp or 0 for change in changes)
        upper_bounds = (change.commit_timestamp or math.inf for change in reversed(changes))
        self._min_timestamps = list(itertools.accumulate(lower_bounds, max))
        self._max_timestamps = list(itertools.accumulate(upper_bounds, min))[::-1]

    def list_positions(self, query: DashboardQuery) -> range:
        """Is empty if the query's timestamp contradicts real time."""
        lower = bisect.bisect_right(self._max_timestamps, query.timestamp or 0)
        if query.is_latest:
            lower = max(lower, bisect.bisect_left(self._ends, query.start))
        upper = min(
            bisect.bisect_right(self._min_timestamps, query.timestamp or 0),
            bisect.bisect_left(self._starts, query.end),
        )
        return range(lower, upper + 1)


def _describe_query(query: DashboardQuery) -> str:
    return (
        f"DashboardQuery({query.client} {query.method} {query.name} {query.parameters} "
        f"start={query.start} end={query.end} timestamp={query.timestamp})"
    )


def check_dashboards(history: History) -> Iterator[Violation]:
    if not any(client.startswith("dashboard_") for client in history.header.clients):
        return
    queries = [query for query in history.dashboard_queries if query.error is None]
    if missing_names := set(QUERIES) - {query.name for query in queries}:
        yield Violation(Check.COVERAGE, f"no dashboard query {sorted(missing_names)} succeeded")
    changes_by_writer = [
        [change for change in history.dashboard_changes if change.writer_index == index]
        for index in range(WRITER_COUNT)
    ]
    timelines = [_WriterTimeline(changes) for changes in changes_by_writer]
    model = ParcelModel(changes_by_writer)
    for query in sorted(queries, key=lambda query: query.timestamp or 0):
        ranges = [timeline.list_positions(query) for timeline in timelines]
        if not all(ranges):
            message = f"its snapshot contradicts the real-time order of the changes: {ranges}"
            yield Violation(Check.LINEARIZABILITY, f"{_describe_query(query)}: {message}")
            continue
        rows = _sort_rows(query.name, query.rows)
        for positions in itertools.product(*ranges):
            if (expected_rows := model.evaluate_query(query, positions)) == rows:
                break
        else:
            message = f"got {rows}, expected {expected_rows} at the last of the positions {ranges}"
            yield Violation(Check.QUERY_RESULT, f"{_describe_query(query)}: {message}")
