# A removed member read new rows

**Found by:** the independent check of privileges.

**Symptom:** A role that had left a policy's membership table read later rows with `nyala.read_changes`, from an old snapshot.

**Cause:** The policy's subqueries ran at the caller's snapshot, and the rows came from any two others.

**Fix:** Each row version is tested at its own snapshot. If a table that the policies read has changed between the two, a second pass
over the whole table reports the rows whose visibility alone differs. In SQL, `open_change_batch` leases the ends of a batch on those tables too.
They are found through subqueries, views, other policies and the words of function bodies.

| Option | Result |
|---|---|
| Reject an `until` above the statement's snapshot | Leaves [the new member](new-member-reads-deleted-rows.md) and [the unreported rows](change-scan-misses-policy-subquery.md) |
| 72000 after any change of those tables | One new member would stop the consumers of all roles |
| Evaluate at old snapshots without a chooser | A table's owner could backdate any `SECURITY DEFINER` function by calling it from a policy. So the owner counts as the chooser, unless the table that is read has not changed since |

**Cost:** The second pass, also for every scan whose policy runs dynamic SQL. A scan gives 72000 if those tables have lost the history, even if they
have not changed: tablets do not store the time of their last write. It gives 42501 if they have changed, and are read by a `SECURITY DEFINER`
function whose owner's privileges the table's owner lacks. [The clock](change-scan-misses-clock-in-policy.md) was fixed later.

**Test:** `tests/sql/security/test_change_privileges.py`.
