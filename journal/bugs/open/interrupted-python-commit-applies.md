# A Python transaction applies although its `with` block raises an exception other than OUTCOME_UNKNOWN

**Found by:** the independent check of clients and connectors.

Promise: N11 and python-client.md: "Every error but OUTCOME_UNKNOWN means that it had no effect."
Trigger: a signal handler raises during the commit, as Ctrl-C or a task's time limit does. The tablet server is paused
briefly to widen the interval. The control has the same pause without the signal.
Cause: get_or_raise (python/native_module.cc) raises the pending exception and discards the commit's result.

No fix has been tried, and no test shows it yet.
