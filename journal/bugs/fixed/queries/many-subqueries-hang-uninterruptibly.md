# Stage planning took exponential time

**Found by.** The independent check of queries.

**Symptom.** 36 correlated subqueries, or 40 chained unions, ignored `statement_timeout`.

**Cause.** `advance_stage` visited a waiting shared stage once for each path to it.

**Fix.** It visits each once per call of `plan_stages`.

**Test.** `test_many_correlated_subqueries`.
