# A retried reservation skipped a block of values

**Found by:** one CI run of `tests/sql/ddl/test_rolled_back_setval.py`.

**Symptom:** After `setval(50)`, `nextval` returned 1,051. No value was repeated.

**Cause:** The master client repeats a call after 1 s. The retry of a compare-and-set that had succeeded reported a failed comparison, so the gateway
reserved the next block too. That run's logs are gone, so its cause is inferred: eight pauses of the master for 1.2 s skipped six blocks before the fix,
and none after it.

**Fix:** A reservation has a request ID, which the masters keep with the value. A retry that follows another gateway's reservation still skips its block.

**Test:** `CatalogTest.confirms_a_retry_of_only_the_last_update_of_a_sequence`.
