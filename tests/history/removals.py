"""What a TRUNCATE or a dropped range permits and requires of the reads around it.

Each key of the partitioned table is written once (see schema.py). A removal must take all of its
rows at one instant, and a snapshot from before that instant must show them or be refused.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from history.record import CatalogChange, History, Outcome, Read, Write
from history.schema import PARTITIONED_KEY_BASE


@dataclass(frozen=True)
class Removal:
    change: CatalogChange
    # The time by which it has taken effect, if it ever does.
    deadline: float
    # The keys that were acknowledged or read before it began.
    earlier_keys: frozenset[int]
    # A timestamp that it is known to exceed.
    earlier_timestamp: int

    def may_precede(self, read: Read) -> bool:
        return (
            (read.end is None or self.change.start < read.end)
            and (read.timestamp is None or read.timestamp > self.earlier_timestamp)
            and self.earlier_keys.isdisjoint(row[0] for row in read.rows)
        )

    def may_remove(self, write: Write) -> bool:
        return self.change.covers_key(write.keys[0]) and write.start < self.deadline


class Removals:
    def __init__(self, history: History) -> None:
        self._writes_by_key = {
            write.keys[0]: write
            for write in history.writes
            if write.keys[0] >= PARTITIONED_KEY_BASE
        }
        self._first_read_ends: dict[int, int] = {}
        for read in history.reads:
            if read.end and read.lower_key >= PARTITIONED_KEY_BASE:
                for key, *_ in read.rows:
                    self._first_read_ends[key] = min(
                        read.end, self._first_read_ends.get(key, read.end)
                    )
        self._removals: list[Removal] = []
        # A change with an unknown outcome cannot take effect after a later, acknowledged TRUNCATE.
        truncation_end = math.inf
        for change in reversed(history.catalog_changes):
            if change.kind == "truncate" and change.error is None:
                truncation_end = change.end
            if change.lower_key < change.upper_key:
                deadline = change.end if change.error is None else truncation_end
                self._removals.append(self._make_removal(change, deadline))

    def find_removable_keys(self, read: Read, absent_keys: list[int]) -> set[int]:
        """Returns those of `absent_keys` that may have been removed before `read`."""
        writes = [self._writes_by_key[key] for key in absent_keys if key >= PARTITIONED_KEY_BASE]
        if not writes:
            return set()
        first_start = min(write.start for write in writes)
        removals = [
            removal
            for removal in self._removals
            if first_start < removal.deadline and removal.may_precede(read)
        ]
        return {
            write.keys[0] for write in writes if any(each.may_remove(write) for each in removals)
        }

    def find_stale_operations(self, reads: list[Read]) -> Iterator[tuple[Read | Write, Removal]]:
        """Finds reads of removed rows, and writes to dropped ranges, after the acknowledgement."""
        # The list is in descending order of time, so each key gets its first removal.
        removals = [removal for removal in self._removals if removal.change.error is None]
        removals_by_key = {key: removal for removal in removals for key in removal.earlier_keys}
        for read in (read for read in reads if read.is_latest):
            for row in read.rows:
                if (removal := removals_by_key.get(row[0])) and removal.change.end < read.start:
                    yield read, removal
                    break
        for removal in (each for each in removals if each.change.kind == "drop_range"):
            for write in self._list_applied_writes(removal.change):
                if removal.change.end < write.start:
                    yield write, removal

    def _list_applied_writes(self, change: CatalogChange) -> list[Write]:
        return [
            write
            for key, write in self._writes_by_key.items()
            if change.covers_key(key) and write.outcomes == [Outcome.APPLIED]
        ]

    def _make_removal(self, change: CatalogChange, deadline: float) -> Removal:
        writes = [w for w in self._list_applied_writes(change) if w.end and w.end < change.start]
        timestamps = [write.commit_timestamp or 0 for write in writes if write.is_timestamp_exact]
        keys = {write.keys[0] for write in writes}
        for key, read_end in self._first_read_ends.items():
            if read_end < change.start and change.covers_key(key):
                keys.add(key)
        return Removal(change, deadline, frozenset(keys), max(timestamps, default=0))
