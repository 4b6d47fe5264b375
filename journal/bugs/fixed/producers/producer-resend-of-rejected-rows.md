# Rejected rows were reported as delivered

**Found by.** The independent check of the native clients.

**Symptom.** A sequence failed with `DUPLICATE_KEY`. After a later one, its resend returned `was_already_delivered`.

**Cause.** A fingerprint did not record outcomes.

**Fix.** A tablet keeps the outcome of a write whose rows were all rejected alike, and returns it again. If only some were rejected, the
resend is `UNKNOWN`: keeping each row's outcome for 7 days has no useful bound. A missing row in an update or delete counts as executed.

**Cost.** 16 bytes for such a sequence. The finished sequences that 0.3.0 flushed have no outcomes, so their resends are `UNKNOWN`.

**Test.** `tests/process/python/test_producers.py` and `does_not_report_rejected_rows_as_delivered` in `src/tablet/deduplication/retry_records_test.cc`.
