# A policy's function read another state than the rows that it guards

**Found by:** the author of [the fix for uncommitted members](uncommitted-member-reads-deleted-rows.md), and a reading of that fix.

**Symptom:** A role read rows that it could never see, in three ways.

- It joined the membership table and read at an earlier timestamp in that transaction, where only dynamic SQL or a view's function reads that table.
- It declared a cursor, changed `nyala.snapshot_timestamp`, and fetched. The policy's function then read the membership of another time.
- It truncated and reloaded the membership table before a change scan.

**Cause:** The check used the tables that the text of a policy names. A function's statement chooses its snapshot by itself.

**Fix:** Each statement checks the queries that have called it when it starts. If one has a policy or a more privileged role's view with a user-defined function,
the statement must have the same timestamp and, at a chosen one, read no written table. Otherwise it gives 72000. A function that the planner evaluates is checked against the finished plan,
and an inlined one by the tables that it names, since it has no dynamic SQL.

| Option | Result |
|---|---|
| Hide the transaction's writes from all functions | The query's own functions would silently miss them |
| Reject any write before a query with such a policy | Rejects `INSERT INTO copy SELECT` of several tables in one transaction |
| Mark the calls of a policy's functions | The function hook does not say which expression calls it |

**Cost:** In such a query, the role's own functions get the error too. So does a cursor under such a policy whose setting is reset before the fetch, if the function is volatile.

**Test:** `tests/sql/security/test_access_functions.py`, and `test_a_reloaded_membership_table_reveals_no_earlier_change`.
