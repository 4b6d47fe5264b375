# A write that waited for a reserved key had an unknown outcome when its table was removed

**Found by** reading the code, for [the unknown outcomes beside rewrites](../../open/commit-beside-rewrite-is-unknown.md).

**Symptom.** A native write or a transaction of one tablet got `OUTCOME_UNKNOWN` with "the table was dropped" or "truncated", without any fault. It had not applied.

**Cause.** It was in the log, and parked behind another transaction's reservation of its key. A closed tablet counted as drained once no prepare was undecided, so it was deleted with that write unanswered.

**Fix.** A closed tablet is not drained while it has parked work, and its leader releases the reservations at once. The work then executes, which rejects it. No entry changes its meaning.

**Test.** `ParkedWorkTest` in `tests/scenario/client/parked_work_test.cc`.
