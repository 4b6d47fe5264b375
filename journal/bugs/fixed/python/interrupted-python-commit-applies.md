# An interrupted Python commit applied without saying so

**Found by:** the independent check of clients and connectors.

**Symptom:** A signal handler raised `TimeoutError` during a commit. The transaction applied, although only `OUTCOME_UNKNOWN` may have had an effect.

**Cause:** The pending exception replaced the commit's result.

**Fix:** A commit or a write raises `OUTCOME_UNKNOWN` from such an exception. `KeyboardInterrupt` and `SystemExit` must end the program, so they propagate with that error as their cause.
The check is in Python, because the handler of a signal during a quick commit runs only after the native call has returned.

**Cost:** A handler for the signal's own `Exception` no longer matches. No library can cover a signal just after its call has returned; `Transaction.result` is set by then.

**Test:** `test_an_interrupted_write_has_an_unknown_outcome`.
