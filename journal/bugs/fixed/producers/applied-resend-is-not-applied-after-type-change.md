# A resend of applied rows was reported as not applied

**Found by.** The independent check of the native clients.

**Symptom.** A restarted producer got `NOT_APPLIED` with "used before for other rows", and sent the rows under a new number, so they applied twice. That took a
`timestamp(0)` that had become a `timestamp`, a renamed and reused enum label or column name, or a table without a key and another order of the rows.

**Cause.** The fingerprint hashes the encoded rows. Those depend on the table's definition, and their hidden keys on their order. A mismatch counted as a proof of other rows.

**Fix.** A fingerprint has a *tag*: 14 bits of a hash of the columns' IDs, names and types. A mismatch proves other rows only if the formats and the tags are equal, and is
otherwise an unknown outcome. A match ignores the tag, so DDL that does not affect the rows changes nothing. The half that is independent of the order omits hidden keys.
The other bits are those of 0.5.0, so its records still match. For a table without a key, which 0.3.0 did not have, the second fingerprint of a request is the other format.

| Alternative | Why not |
|---|---|
| Hash the values before their conversion | Two spellings of one JSON value would be other rows. It does not cover a column that is dropped and added |
| Report every mismatch as unknown | A producer that reuses numbers by mistake would lose the error that names that |
| Compare the time of the last DDL with that of the record | A record has no time, and adding one changes the producers' files |

**Cost.** Clients send tags only from cluster version 6 on. Other rows under a number that has an untagged record are then unknown. A match has 48 bits instead of 62,
of which 16 depend on the order. One change of definitions in 16,384 keeps the tag, and so has the former behavior.

**Test.** `tests/process/python/test_resend_after_changes.py`, and `FingerprintFormatTest` in `tests/scenario/client/producer_test.cc`.
