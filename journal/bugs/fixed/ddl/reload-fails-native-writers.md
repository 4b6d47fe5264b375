# A reload fails the native writers of its table

**Found by** the independent check of the fix that makes `TRUNCATE` exclude writers. That fix caused it.

**Symptom.** Each `BEGIN; TRUNCATE; ...; COMMIT` of over 250 ms ended a waiting native write with `UNKNOWN` rows, although it never applied.

**Cause.** The first attempt times out behind the reservation, which makes the write ambiguous, and an ambiguous write must not move to the new tablet.
The closed tablet rejects the resend only after checking its retry records. But the client could not tell that rejection from the `NOT_FOUND` of a deleted tablet.

**Fix.** The rejection has a text of its own, on which the client clears the ambiguity of that write and of those queued behind it. The text of the existing error
would not do, because a split tablet uses it without checking its records. A new status or error code would have needed a cluster version, and `kRenewable` would
have made the client resend to the closed tablet without looking for its successor.

**Cost.** None. A write whose attempt times out just as the tablet is deleted, after 250 ms or a multiple of 5 s, was still `UNKNOWN`, because no server has its records. [A later fix](long-reload-makes-writes-unknown.md) keeps such writes out of the log.

**Test.** `test_native_write_that_is_resent_during_a_reload_succeeds` in `tests/sql/ddl/test_locks_between_gateways.py`.
