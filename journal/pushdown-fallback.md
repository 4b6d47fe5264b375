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
