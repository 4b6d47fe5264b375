# MERGE, updates of a key and writes in WITH: built, but not in the product

Commits 988b6e75 (code and tests) and 4be05114 (manual, and the design under this file's name) implement all three on the compare-and-set
writer. They are in the history, on top of 447c5354, but not in the tree. Their directed tests and the extended random comparisons with
PostgreSQL pass. These remain before they can be applied:

- By reading, an `UPDATE` or `DELETE` that scans for its rows skips one whose key another transaction changes meanwhile. PostgreSQL follows
  the row. That would be a new wrong answer, so it must become a retry or 40001.
- Nobody else has read the code, the whole suites have not run on it, and nothing has been timed.
- New keys are checked at the end of the statement, so `SET id = id + 1` succeeds where PostgreSQL can give 23505.
- A small `MERGE` scans its target just after a load, until the planner's row count has caught up.
- With them, a `MERGE` into a temporary table crashed its backend when several clauses had `SET (a, b) = (SELECT ...)`. The crash appeared
  to be PostgreSQL's own, but it was not tried without the extension.
