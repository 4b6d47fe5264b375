# A call from a signal handler stopped the timers

**Found by:** The independent check of clients and connectors.

**Symptom:** The interrupted call never retried or timed out.

**Cause:** The nested call suspended the client's time at its end, and the outer one resumed it only at its start.

**Fix:** The outer call resumes the time after each check for interrupts.

**Cost:** None.

**Test:** `test_a_call_times_out_after_a_signal_handler_used_the_client` in `tests/process/python/test_process_events.py`.
