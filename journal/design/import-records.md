# The records of imports without a key

**Problem.** A repetition of an unfinished import must reuse its hidden keys, and a second, intended import must not. The record that tells them apart was a local file, so
[a repetition on another machine duplicated rows](../bugs/fixed/import-export/import-repeated-elsewhere-duplicates-rows.md).

**Invariant.** Each command that succeeds leaves one copy of the rows. A record has one owner, and a command succeeds only if it still is the owner when it marks the record as finished.

That removes the earlier objection that a dead import cannot be told from a slow one. A wrong guess merges two runs, but the slow one then fails and says so.
The opposite mistake [would duplicate rows](../bugs/fixed/import-export/delayed-renewal-duplicates-imported-rows.md), so an owner counts as running only if it has received an acknowledgment since the new run began to watch it.
The renewal, every second, and the 5 s for which a new run watches it therefore decide no answer. They only let intended imports overlap. A run that ends with an error releases its record, and its repetition does not wait.

| Decision | Rejected | Reason |
|---|---|---|
| The masters' catalog | A table, as for ingest | It would appear in listings, dumps and backups after any casual import, and block their restore. A read-write certificate cannot create it |
| The files' names, partition directories and contents identify an import | Path and modification time | They differ between machines. The contents cost one more sequential read |
| | Only the contents | Tomorrow's file could equal that of a run which was killed just after its commit, and would add nothing |
| A repetition resumes by itself, and `--append` discards the record | Requiring `--resume` or `--append` | Scripts that repeat the command, as the guide of 0.6.0 tells them to, would fail |
| A finished record stays | Deleting it | An owner that repeats its last request could not tell its own deletion from its successor's |

The catalog keeps the 4,096 most recently updated records of each of the two states, at about 60 bytes each, and does not notice that a table was dropped. Masters that a recovery has set back may lack a record.

Before cluster version 7 the record is still local, and a local record is used wherever it exists.
