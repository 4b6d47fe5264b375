"""The Python client of Nyala. docs/guide/python-client.md is its manual."""

from nyala.changes import ChangeBatch, Consumer
from nyala.client import Client, connect
from nyala.errors import Error
from nyala.scan import ScanReader
from nyala.table import Snapshot, Table
from nyala.transaction import CommitResult, RejectedRowError, Transaction
from nyala.writer import RowOutcome, WriteError, Writer, WriteResult

__all__ = [
    "ChangeBatch",
    "Client",
    "CommitResult",
    "Consumer",
    "Error",
    "RejectedRowError",
    "RowOutcome",
    "ScanReader",
    "Snapshot",
    "Table",
    "Transaction",
    "WriteError",
    "WriteResult",
    "Writer",
    "connect",
]
