# A master election during a truncation makes a resend unknown (open)

**Found by.** The review of [the fix for slow deletions](bug-undrained-tablet-makes-resend-unknown.md).

**Symptom.** A producer's write was in flight during a `TRUNCATE`, in which the masters elected a new leader. The write had an unknown outcome.

**Cause.** A full report omits dropped replicas, so the new leader marks the drained tablet as undrained.

**Fix.** None was tried.

**Test.** None. The reproduction needs slow master disks, and a fault within milliseconds of the first deletion.
