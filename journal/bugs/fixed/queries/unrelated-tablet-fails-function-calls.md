# An unrelated unavailable table failed function calls

**Found by.** The check of leads from earlier journal entries.

**How it showed.** With one of three servers dead and a table of one replica, function calls and REPEATABLE READ on
other tables failed with 58000.

**Cause.** Their snapshot must cover tables that are not known in advance, and required all of them.

**Fix.** A target of `get_latest_snapshot` can have an `omission_timeout`. If the choice is slow, each such table is
probed, and one that stays unavailable is omitted. Reading it later, or exporting the snapshot, gives 40001. Confirming
a table only at its first use is not possible: it may have an acknowledged write above the timestamp.

**Cost.** While a table is unavailable, a session's first such snapshot takes about 10 s, and later ones 0.5 s. A
function that reads the table fails with 40001 after that time, where it waited for up to 30 s.

**Test.** `tests/sql/read/test_function_snapshots.py`.
