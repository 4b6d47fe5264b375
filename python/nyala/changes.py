"""Named consumers of a table's changes."""

from dataclasses import dataclass
from datetime import timedelta


@dataclass(frozen=True)
class ChangeBatch:
    """The arguments of Table.read_changes for a consumer's next changes."""

    since: int
    until: int


@dataclass(frozen=True)
class Consumer:
    name: str
    position: int
    """The end of the last acknowledged batch, or 0."""
    retention: timedelta
