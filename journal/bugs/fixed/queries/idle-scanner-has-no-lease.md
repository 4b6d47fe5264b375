# An idle scanner lost its snapshot

**Found by.** The independent check of the native clients.

**Symptom.** `SNAPSHOT_TOO_OLD` after one history window, if a small tablet had answered first.

**Cause.** The scanner assumed that the requests in flight would finish their tablets, and its timer does not run outside a call.

**Fix.** It schedules the lease while any tablet is unfinished, and at once if the caller gave the snapshot.

**Cost.** Most clients that stream rows now start the lease thread.

**Test.** `tests/process/python/test_idle_scanner.py`.
