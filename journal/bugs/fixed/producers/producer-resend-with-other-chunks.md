# A resend in other Arrow chunks counted as other rows

**Found by.** The independent check of the native clients.

**Symptom.** An equal table with other chunk boundaries or column order gave `NOT_APPLIED` for rows that had applied.

**Cause.** The fingerprint hashed the encoded runs.

**Fix.** It hashes each row with its values in column order. Its upper half depends only on the rows, and its lower half also on their
positions and parts. So the same rows in another order, or under another `max_tablet_write_bytes`, are `UNKNOWN`. A write also carries the
hash of 0.3.0 for records of that version, where a mismatch proves nothing and is `UNKNOWN` too.

**Cost.** A producer decodes its rows once more, and each write has 8 more bytes.

**Test.** `tests/process/python/test_producers.py`, `tests/scenario/client/producer_test.cc` and `matches_the_records_of_version_0_3_0` in
`src/tablet/deduplication/retry_records_test.cc`.
