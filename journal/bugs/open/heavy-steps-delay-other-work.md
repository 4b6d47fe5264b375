# Steps in the heavy queue can wait long (open)

**Found by.** A reading of [work-permits.md](../../design/work-permits.md) and its code. None of these was reproduced. They cost time, and no answer is wrong.

**Symptoms and causes.**

- While medium steps keep all heavy threads busy, each task of a heavy permit is due up to 1 s after its submission (`Permit::get_due_time`), and runs for 2 ms.
  Each of its workers then gets about 0.2% of a thread, while the permit holds heavy memory for which others wait.
- The thread limit of the heavy queue counts steps, and the budget counts CPU time. Heavy reads that wait for a slow disk can occupy all allowed threads without using the budget.
  Bulk applies wait behind them, and so do the small writes and the reads of the tablets being loaded.
- A light task reads and decodes kept outputs in heavy steps (`InputLoader`, `ExchangeService::handle_fetch_output`). Below 8 CPUs the limit can be 0, with one CPU for up to 400 ms.

**Fix.** None was built. Give heavy permits a group of their own in `StepQueue` with a minimum share, do not count a step that waits in `ReadLimiter` against the limit,
and submit the loader's steps through the task's permit.

**Test.** None.
