"""The ledger: three tables whose rows identify the transactions that they contain.

Transactions are numbered, and GROUP_SIZE consecutive ones form a group, which has its own keys.
Each adds a different power of 4 to some of its group's *counters*, which lie in two tables. So the
base-4 digits of a counter say how often it contains each transaction.

A transaction may also set a *register* in the third table to its number and a version, if the
stored version is lower. A *request* is a register that is only inserted, always with version 1.
A row is [id, value, version], and version 0 is equivalent to an absent register.
"""

GROUP_SIZE = 30
# Offsets within a group's keys.
COUNTER_OFFSETS = range(8)
VERSION_OFFSETS = range(8, 10)
REQUEST_OFFSETS = range(10, 13)
GROUP_KEY_COUNT = 13
TABLE_SUFFIXES = ["debits", "credits", "registers"]
# SQL methods that are one autocommit statement, or whose results the client cannot observe.
CONFLICT_FREE_METHODS = {"statement", "statement_returning", "do_block", "upserts"}


def get_lower_key(number: int) -> int:
    """Returns the first key of the group of transaction `number`."""
    return number // GROUP_SIZE * GROUP_KEY_COUNT


def get_amount(number: int) -> int:
    return 1 << 2 * (number % GROUP_SIZE)


def get_table_index(key: int) -> int:
    return min(key % GROUP_KEY_COUNT // 4, 2)


def is_counter(key: int) -> bool:
    return key % GROUP_KEY_COUNT in COUNTER_OFFSETS
