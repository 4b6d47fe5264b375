# Dropping the oldest range forgot the producers' bindings

**Found by.** The review of the fix of [resends after a truncation](resend-after-truncate-applies-again.md).

**Symptom.** After the drop, other rows applied under a used sequence, and the true resend was `NOT_APPLIED`.

**Cause.** The bindings moved to the next oldest tablet. It overlapped no removed range, so the archives were not asked. A client with
older routes went on without any binding.

**Fix.** The routes mark the oldest range too, and a binding whose range was dropped is sent again.

**Cost.** A new producer session needs the masters once, in any table that has lost a range with producers.

**Test.** `bindings_survive_the_drops_of_the_oldest_ranges` in `tests/scenario/client/producer_test.cc`.
