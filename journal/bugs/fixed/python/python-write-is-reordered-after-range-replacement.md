# After a range is replaced, one Python call applies its later rows and rejects its earlier ones

**Found by** the independent check of clients and connectors.

**Symptom.** An older handle upserted 600,000 rows with repeated keys. The first batches were `NOT_APPLIED`, so submitting them again overwrote each key's last value.

**Cause.** The call kept submitting batches with the routes that the first failure had refreshed. The earlier rows could then no longer be repeated in order.

**Fix.** Before a batch that would use newer routes, the call finishes and repeats the earlier ones. If they still fail, it sends no more.
One submission for the whole call would put all its rows under one timeout.

**Cost.** One more comparison per row in a call of over 16,384 rows to a table with ranges.

**Test.** `tests/process/python/test_replaced_ranges.py`.
