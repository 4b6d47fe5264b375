# Pushdown that may fail

**Problem.** A pushed query must give PostgreSQL's answer, but the servers have narrower types: 38
digits, no numeric NaN, no calendar intervals. Whether a query fits depends on parameters, on the
session's time zone and on the data, and a generic plan knows none of them.

| Option | Result |
|---|---|
| Push only what is exact for all values | Rejected on paper. It excludes every numeric parameter (it may be NaN), `sum(price * (1 - discount) * (1 + tax))` on `numeric(15,2)` (47 digits by type), `extract` (infinite timestamps) and joins whose keys are not provably unique. |
| Push, and raise an error when a value does not fit | Rejected: pushed and unpushed plans would disagree. |
| Translate at each execution, and keep PostgreSQL's plan as a fallback | Chosen. Translating and building the request is 2.7% of the gateway's CPU in a 40-column point read. The fallback is initialized only when it is used. |

An aggregate returns nothing until it has finished, so any evaluation error can rerun it in
PostgreSQL, which also gives PostgreSQL's own message. A row stream cannot be taken back. It therefore
buffers up to 64 MB when its filter can fail where PostgreSQL's would not, or when a condition that is
not pushed, such as a row security policy, might be what prevents the error.

## What had to be reproduced

- **Display scale.** `sum(CASE WHEN c THEN price ELSE 0 END)` prints `0` or `0.00`, depending on
  whether any row took the first branch. A second expression computes each row's scale, and the
  servers return its maximum.
- **Intervals.** PostgreSQL sums days and times separately, so an average can print as `30:00:00` or
  as `1 day 06:00:00`. The servers also sum the whole days.
- **Numeric division** is not pushed, because the quotient's scale depends on the values.
  `floor(x / constant)` is: with a dividend of at most 16 digits, PostgreSQL's rounding cannot reach
  the next integer.

## Wrong guesses

- Evaluating all parameter expressions at the start of a scan, as an index scan does, seemed safe. It
  raises the error of `$1 = '' OR id = $1::integer`. They are now evaluated when translation reaches them.
- Transitions of a time zone were assumed to be 48 hours apart. The check refused America/St_Johns.
  The offset table now follows PostgreSQL's search exactly, and a test covers every named zone.
- The first 40,000 generated queries found no difference, but adding `ROLLUP` to the grammar found a
  planner error at once. Reading the code found an argument that was evaluated for rows that its
  `FILTER` excluded. The grammar's coverage limits that test, not its seed count.

## Evaluating only what PostgreSQL evaluates

**Problem.** An independent comparison found wrong results in 0.2.0: a recursive query counted 1 row instead of 15,
`ROLLUP` of an outer reference had no NULL, a group of -0 showed 0, `Rows Received` revealed hidden rows, and one `HAVING
EXISTS` crashed the gateway. The generator had none of these kinds of query.

| Fault | Options | Choice |
|---|---|---|
| A joined input is in the plan twice | Share one materialized copy, or push only repeatable inputs | The second: the planner has no path that two parents can share. |
| A column-free expression fails although no row reaches it | Document it; never push it; discard the error | Discard it, in a subtransaction, and leave the condition to the gateway. |
| The same for a subquery | A subtransaction; never push it; probe | Probe for one row that reaches it. A subquery can have effects, and a failed one leaves its plan nodes with released resources. |
| The key of a group of -0 | Group by bits and merge in the gateway; return the minimum | The minimum of the key, which is one more aggregate for floating-point keys only. |
| Conditions after a policy that is not pushed | Hide the counters; push leakproof ones; push only leakproof key conditions | The last. `Rows Removed by Filter` leaks as much as `Rows Received`, and `secret < 'b'` is leakproof. |
| An aggregate in both branches of an `AlternativeSubPlan` | Number equal calls alike; keep PostgreSQL's plan | PostgreSQL's plan, because the planner keeps one branch and any gap in the numbers crashes. |

The extended generator found two more faults. The probe first ignored conditions on joins with several rows per key, and
ran a subquery that no joined row reached. And `GROUP BY CUBE (1, 2)` of two equal expressions gave both the same NULLs;
6 of 60 seeds showed it, and none of the first 5. Reading found that `avg` of -0 was -0, that `x * 0` and `x * -0` were
merged into one aggregate, and that an unknown time zone failed during planning.

A wrong guess: the test of hidden rows first required all counters to be equal. PostgreSQL itself evaluates leakproof
conditions before a policy's subplan, so whether that subplan runs differs there too.
