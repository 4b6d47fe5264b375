# An evicted gateway reported dropped constraints and missing objects

**Found by:** the independent check of recorded histories.

**Symptom:** A gateway that was paused during DDL failed five of five later statements with the errors of its old catalog.

**Cause:** That of [the other case](evicted-gateway-reports-stale-errors.md), which also has the fix and the test.
