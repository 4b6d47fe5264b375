# A daemon thread aborted the interpreter's exit

**Found by:** The independent check of clients and connectors.

**Symptom:** A program ended with SIGABRT if a daemon thread was in a call.

**Cause:** Python ends a thread that takes the GIL during finalization with `pthread_exit`, which unwound through
`noexcept` frames.

**Fix:** Such a thread blocks until the process exits. Only the main thread takes the GIL to check for signals, so no
blocked thread holds the client.

**Cost:** None.

**Test:** `test_a_daemon_thread_does_not_abort_the_exit` in `tests/process/python/test_process_events.py`.
