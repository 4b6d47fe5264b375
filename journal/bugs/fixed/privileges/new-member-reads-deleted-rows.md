# A new member read deleted rows

**Found by:** the independent check of privileges.

**Symptom:** A change scan returned rows that were deleted before the role entered the policy's membership table. A policy that read `pg_roles` leaked likewise.

**Cause, fix, cost and test:** Those of [the removed member](removed-member-reads-new-rows.md). A system catalog that has changed since gives 72000.
