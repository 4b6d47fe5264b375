# Ctrl-C did not end the wait for a shared client

**Found by:** The independent check of clients and connectors.

**Symptom:** `KeyboardInterrupt` came only after another thread's call had timed out.

**Cause:** The wait for the client's mutex checked no signals.

**Fix:** It checks them between timed attempts.

**Cost:** None.

**Test:** `test_waiting_for_a_shared_client_is_interruptible` in `tests/process/python/test_process_events.py`.
