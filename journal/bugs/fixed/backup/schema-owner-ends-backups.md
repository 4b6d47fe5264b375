# A schema's owner ended whole backups

**Found by:** the independent check of privileges.

**Symptom:** After 16 statements of 7 MiB, `nyala backup` failed for good. Years of `setval` or of replaced tables have the same effect.

**Cause:** A restore sent the DDL log in one request, so a backup refused more than 100 MiB.

**Fix:** A restore stores a larger log in entries that change nothing, and its final entry refers to them. So gateways still apply it atomically, and a killed restore leaves no definition.
That needs cluster version 6.

| Option | Result |
|---|---|
| A quota for every role but superusers | The log never shrinks, so an application's role would one day lose all DDL. Its counter would also keep runs from being found redundant |
| Remove comments from the text | The statement can have a long literal instead |
| Back up a checkpoint | Only its own release can read one |
| Apply the parts one after another | Sessions would see a grant without its later revocation |

**Cost:** The masters keep the parts of a killed restore. The limit is now 1 GiB, and a role that may create objects [can still reach it](../../open/ddl-log-never-shrinks.md).

**Test:** `test_a_ddl_log_above_the_size_of_a_request_is_restored`.
