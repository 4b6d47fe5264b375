# A caller's settings defeated `SECURITY DEFINER` functions

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** With `nyala.snapshot_timestamp`, a role without privileges had a function debit an account that was already
frozen. With `nyala.atomic_commit = off`, it redeemed one coupon three times.

**Cause:** Both settings applied to the code of any role, and the second was read only at the commit.

**Fix:** PostgreSQL records which role set a value. If that role lacks the privileges of the running function's owner
(`transaction/caller_settings.cc`), an earlier snapshot is refused with 42501, and the transaction commits atomically.
So does one in which a function has written under its own `SET nyala.atomic_commit = on`. A write through another role's
view is refused under an earlier snapshot too.

Ignoring the timestamp inside the function would have mixed two snapshots in one answer. Reads through views and
policies still use it, and show what the role could see then.

**Test:** `tests/sql/security/test_definer_settings.py`.
