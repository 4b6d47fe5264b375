"""Connections and the catalog."""

import os
from collections.abc import Sequence
from datetime import timedelta

import pyarrow as pa

from nyala import _native
from nyala._arrow import Names, make_name_list
from nyala.scan import ScanReader
from nyala.table import Table
from nyala.transaction import Transaction

type Path = str | os.PathLike[str]


class Client:
    """Thread-safe, with one call running at a time. Create it after fork()."""

    def __init__(self, client: _native.Client) -> None:
        self._client = client

    def list_tables(self) -> list[str]:
        return self._client.list_tables()

    def open_table(self, name: str) -> Table:
        return Table(self._client, self._client.open_table(name))

    def create_table(
        self,
        name: str,
        schema: pa.Schema,
        primary_key: Names = (),
        *,
        tablet_count: int | None = None,
        version_column: str | None = None,
        tombstone_retention: timedelta = timedelta(days=1),
    ) -> Table:
        """With `version_column`, the write or deletion with the highest version of a key wins."""
        table = self._client.create_table(
            name,
            schema.empty_table(),
            make_name_list(primary_key),
            tablet_count or 0,
            version_column,
            tombstone_retention // timedelta(milliseconds=1),
        )
        return Table(self._client, table)

    def drop_table(self, name: str) -> None:
        self._client.drop_table(name)

    def set_tablet_count(self, name: str, tablet_count: int) -> None:
        """Has the table's tablets split, in the background, until each range has that many."""
        self._client.set_tablet_count(name, tablet_count)

    def create_transaction(self) -> Transaction:
        return Transaction(self._client.create_transaction())

    def scan_part(self, part: bytes) -> ScanReader:
        """Streams one of the parts that Snapshot.split_scan returned."""
        return ScanReader(self._client.scan_part(part))


def connect(
    directory: Path | None = None,
    *,
    masters: str | Sequence[str] = (),
    credentials: Path = "",
    timeout_seconds: float = 30,
    ignore_sql_rules: bool = False,
) -> Client:
    """Connects to the local cluster in `directory`, or to `masters` ("host:port,...").

    A write to which a CHECK constraint or a SQL default applies raises Error, since only a gateway
    can evaluate those. With `ignore_sql_rules` it is sent without them.
    """
    addresses = masters.split(",") if isinstance(masters, str) else list(masters)
    if (directory is None) == (not addresses):
        raise ValueError("pass either directory or masters")
    path = None if directory is None else os.fspath(directory)
    return Client(
        _native.connect_client(
            path, addresses, os.fspath(credentials), timeout_seconds, ignore_sql_rules
        )
    )
