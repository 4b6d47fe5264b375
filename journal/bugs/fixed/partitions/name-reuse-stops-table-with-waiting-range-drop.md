# The reuse of a former name stops a table whose range drop waits

**Found by** the review of [the fix for reused names before the finalization](../python/handle-writes-retired-table-before-finalization.md), which extended it to cluster version 5.

**Symptom.** A range drop of a renamed table waited for a server. After `CREATE TABLE` under its former name, new clients got `UNAVAILABLE` for its healthy ranges too.

**Cause.** The former owner of a name gets a new version, which discards its definition from before the drop. The check that prevents such changes saw only the tables of the request.

**Fix.** It includes the former owners.

**Cost.** Such DDL is not committed until the drop has taken effect. Before, it was committed, and then waited for the same tablets.

**Test.** `tests/process/python/test_name_reuse_during_range_drop.py`.
