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
    # The keys whose writes were acknowledged before it began, and their greatest commit timestamp.
    earlier_keys: frozenset[int]
    earlier_timestamp: int

    def may_precede(self, read: Read) -> bool:
        return (
            (read.end is None or self.change.start < read.end)
            and (read.timestamp is None or read.timestamp > self.earlier_timestamp)
            and self.find_returned_key(read) is None
        )

    def may_remove(self, write: Write) -> bool:
        return self.change.covers_key(write.keys[0]) and write.start < self.deadline

    def find_returned_key(self, read: Read) -> int | None:
        return next((row[0] for row in read.rows if row[0] in self.earlier_keys), None)


class Removals:
    def __init__(self, history: History) -> None:
        self._writes_by_key = {
            write.keys[0]: write
            for write in history.writes
            if write.keys[0] >= PARTITIONED_KEY_BASE
        }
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
        reads = [read for read in reads if read.is_latest and read.upper_key > PARTITIONED_KEY_BASE]
        for removal in (each for each in self._removals if each.change.error is None):
            change = removal.change
            for read in reads:
                if read.start > change.end and removal.find_returned_key(read) is not None:
                    yield read, removal
            if change.kind == "drop_range":
                for write in self._list_applied_writes(change):
                    if write.start > change.end:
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
        keys = frozenset(write.keys[0] for write in writes)
        return Removal(change, deadline, keys, max(timestamps, default=0))
