# A lease through an old handle omitted newer ranges

**Found by.** The independent check of the native clients.

**Symptom.** `SNAPSHOT_TOO_OLD` on those tablets, inside `hold_snapshot`.

**Cause.** The lease thread had its own routes, and nothing refreshed them.

**Fix.** It gets the client's newest handle. Responses also carry each tablet's version, and a newer one makes the lease fetch the table and
cover its new tablets.

**Test.** `a_lease_covers_it` in `tests/scenario/client/added_range_test.cc`.
