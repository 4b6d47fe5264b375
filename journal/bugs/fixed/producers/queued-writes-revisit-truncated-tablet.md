# Queued writes were sent to a tablet that was known to be truncated

**Found by.** The simulator, in seeds 810006219, 811001605, 811023458 and 811048455 near 7f2fcb07.

**Symptom.** A producer's write with a timeout of 2 s timed out after a `TRUNCATE`. Messages took up to 20 ms, and no server failed.

**Cause.** A recovering queue sends only its first write, and only a write's own failure moved it to the new tablet. So once the first had succeeded there, the others
went to the old tablet, failed, and made the queue recover again. Each of the three stages had its own lookup in the removed tablet's records.
In seed 811023458, the client had the new routes for 1.1 s before the timeout.

**Fix.** Once the first write can move, the queue moves all writes that cannot have applied, and sends them together.

**Test.** `queued_writes_are_not_sent_again_to_the_truncated_tablet` in `tests/scenario/client/removed_records_test.cc`.
