"""What the checkers report."""

from dataclasses import dataclass
from enum import StrEnum


class Check(StrEnum):
    DURABILITY = "durability"
    EXACTLY_ONCE = "exactly_once"
    NOT_APPLIED = "not_applied"
    ROW_ATOMICITY = "row_atomicity"
    LINEARIZABILITY = "linearizability"
    COMMIT_ORDER = "commit_order"
    SNAPSHOT = "snapshot"
    MAJORITY = "majority"
    ROW_SET = "row_set"
    REMOVAL = "removal"
    RETENTION = "retention"
    ATOMICITY = "atomicity"
    REPORTED_RESULT = "reported_result"
    GUARD = "guard"
    DDL_ATOMICITY = "ddl_atomicity"
    STALE_CATALOG = "stale_catalog"
    UNDEFINED_TABLE = "undefined_table"
    STREAM_CONFLICT = "stream_conflict"
    QUERY_RESULT = "query_result"
    TIMESTAMP_ORDER = "timestamp_order"
    UNEXPECTED_ERROR = "unexpected_error"
    COVERAGE = "coverage"


@dataclass(frozen=True)
class Violation:
    check: Check
    message: str
