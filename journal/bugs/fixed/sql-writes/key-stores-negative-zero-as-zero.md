# A key stored -0 as 0

**Found by.** The [review of the promises](../../../results/review-of-the-promises.md). It was a documented limit.

**How it showed.** A row inserted with the key -0 was read back with 0, so `atan2` went from -pi to pi.

**Cause.** Equal keys must be equal bytes, and a tablet decoded the key columns from those bytes.

**Fix.** A run of inserts that has a -0 in a key carries a mask of signs beside each key. Key columns are stored like
others, and every comparison encodes them again, so files did not change. A reused deleted row takes the new sign. An
update may set a floating-point key column to an equal value, for `SET x = excluded.x` and `SET x = -x`. A producer's
fingerprint ignores the mask, so a resend across the upgrade still matches. Refusing -0 was rejected: a program that
stores `round(-0.2)` as a grid coordinate would have failed.

**Cost.** One byte per row in such runs. Rows that earlier versions stored keep their 0.

**Test.** `tests/sql/write/test_signed_zero_keys.py`, and the storage model, whose keys now have both zeros.
`test_returning_gives_the_stored_zero_of_a_key` expected the 0, and now expects PostgreSQL's -0.
