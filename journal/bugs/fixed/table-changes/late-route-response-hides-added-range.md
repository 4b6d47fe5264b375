# A delayed response with routes hid a range

**Found by.** The independent check of consensus.

**Symptom.** A scan returned no rows, after an earlier one had timed out on a paused master.

**Cause.** The old response, which had no ranges, arrived during the scan. Only the scan's constructor verified a table without tablets.

**Fix.** Every start of a scan without tablets needs an answer to a request that this scan has sent.

**Test.** `a_delayed_response_with_routes_does_not_hide_it` in `tests/scenario/client/added_range_test.cc`.
