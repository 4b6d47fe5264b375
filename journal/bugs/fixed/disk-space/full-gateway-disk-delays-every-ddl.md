# A gateway with a full disk delayed every DDL statement

**Found by:** the independent review of the code.

**Symptom:** Each DDL statement on another gateway took over 16 s.

**Cause:** The evicted gateway kept polling, which registered it again, and so the next statement waited for it too.

**Fix:** Once an entry has failed for 3 s for lack of a resource, the gateway stops serving and reads the log
anonymously until it succeeds. The masters evict it once, as a silent gateway. Leaving would be faster, but would not
fence its open transactions.

**Test:** `tests/sql/ddl/test_replay_availability.py`, `test_a_gateway_with_a_full_disk_delays_ddl_once`.
