"""Changes the ranges, the columns and the name of tables that other clients are using."""

import random
import time
from collections import defaultdict
from collections.abc import Iterator
from itertools import count

from history.record import CatalogChange
from history.schema import COLUMNS, MAX_KEY, PARTITIONED_KEY_BASE, RANGE_KEY_COUNT
from history.session import Target
from history.sql_session import SqlSession

CHANGE_KINDS = ["add_range", "drop_range", "truncate", "change_column", "rename_table"]
# Clients use this many ranges. The newest may not exist yet, and the oldest may have been dropped.
_USED_RANGE_COUNT = 5


def _get_lower_key(range_index: int) -> int:
    return PARTITIONED_KEY_BASE + range_index * RANGE_KEY_COUNT


class CatalogChanger:
    """One thread makes changes. Any thread may ask for keys."""

    def __init__(self, target: Target) -> None:
        self.session = SqlSession(target)
        self.partitioned_table = f"{target.table}_ranges"
        self._main_table = target.table
        self._next_range_index = 0
        self._key_offsets: dict[int, Iterator[int]] = defaultdict(count)
        self._change_count = 0

    def get_creation_statement(self) -> str:
        columns = ", ".join(f"{name} bigint" for name in COLUMNS)
        return (
            f"CREATE TABLE IF NOT EXISTS {self.partitioned_table} "
            f"({columns}, padding bytea, PRIMARY KEY (id)) "
            "PARTITION BY RANGE (id) WITH (tablets = 2, hash_columns = 1)"
        )

    def get_used_keys(self) -> range:
        upper_index = self._next_range_index + 1
        lower_index = max(upper_index - _USED_RANGE_COUNT, 0)
        return range(_get_lower_key(lower_index), _get_lower_key(upper_index))

    def allocate_key(self, generator: random.Random) -> int | None:
        """Returns a key that no client has written, unless the chosen range has none left."""
        lower_key = generator.choice(self.get_used_keys()[::RANGE_KEY_COUNT])
        offset = next(self._key_offsets[lower_key])
        return lower_key + offset if offset < RANGE_KEY_COUNT else None

    def make_next_changes(self) -> Iterator[CatalogChange]:
        """Runs the next step of a fixed cycle. A step does not depend on earlier successes."""
        table = self.partitioned_table
        self._change_count += 1
        match self._change_count % 8:
            case 1 | 3 | 5:
                yield from self._replace_oldest_range()
            case 2:
                keys = range(PARTITIONED_KEY_BASE, MAX_KEY)
                yield self._execute_change("truncate", f"TRUNCATE {table}", keys)
            case 4:
                yield from self._change_column(table)
            case 6:
                yield from self._change_column(self._main_table)
            case 7:
                statement = f"ALTER TABLE {table} RENAME TO {table}_renamed"
                yield self._execute_change("rename_table", statement)
        if self._change_count % 8 in (7, 0):
            statement = f"ALTER TABLE IF EXISTS {table}_renamed RENAME TO {table}"
            yield self._execute_change("rename_table", statement)

    def _replace_oldest_range(self) -> Iterator[CatalogChange]:
        def make_statement(action: str, range_index: int) -> str:
            bounds = f"{_get_lower_key(range_index)}, {_get_lower_key(range_index + 1)}"
            return f"SELECT nyala.{action}_range_partition('{self.partitioned_table}', {bounds})"

        yield self._execute_change("add_range", make_statement("add", self._next_range_index))
        self._next_range_index += 1
        if (oldest_index := self._next_range_index + 1 - _USED_RANGE_COUNT) >= 0:
            keys = range(_get_lower_key(oldest_index), _get_lower_key(oldest_index + 1))
            yield self._execute_change("drop_range", make_statement("drop", oldest_index), keys)

    def _change_column(self, table: str) -> Iterator[CatalogChange]:
        column = f"extra_{self._change_count}"
        for action in (
            f"ADD COLUMN {column} bigint DEFAULT 7",
            f"RENAME COLUMN {column} TO {column}_renamed",
            f"DROP COLUMN {column}_renamed",
        ):
            yield self._execute_change("change_column", f"ALTER TABLE {table} {action}")

    def _execute_change(
        self, kind: str, statement: str, removed_keys: range = range(0)
    ) -> CatalogChange:
        start = time.monotonic_ns()
        error = self.session.execute_statement(statement)
        return CatalogChange(
            kind, start, time.monotonic_ns(), removed_keys.start, removed_keys.stop, error
        )
