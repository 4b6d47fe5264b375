# `nyala check` failed for a table that changed meanwhile

**Found by.** The independent check of the operator's tools, as a lead.

**How it showed.** A healthy table that was truncated, swapped or dropped during the check was reported as `FAILED`.

**Cause.** Every table was checked against the listing from the start of the command.

**Fix.** After a problem, the tables are listed again. The check is repeated if the definition or the health has
changed, and a dropped table is omitted. Divergent replicas are always reported.

**Cost.** A table that fails takes 0.1 s longer, or one more timeout if it has no routes.

**Test.** `a_check_follows_concurrent_truncations_and_drops` in `tests/scenario/master/status_test.cc`.
