# Errors of aggregation before a join

The rewrite evaluates expressions for rows that join nothing. Comparisons with heap tables showed three errors that
PostgreSQL does not raise: the overflow of a floating-point sum, `date_trunc` in 4714 BC, and a range bound such as
`90 / n` that another join condition guards. Turning correlated subqueries into joins reorders their conditions, with the
same effect.

| Option | Outcome |
|---|---|
| Document the errors | Tried first. It breaks the promise of PostgreSQL's results, and the list missed range joins. |
| Rewrite only what cannot fail | Not built. It excludes every floating-point sum and `hour + interval '1 hour'`, the main uses. |
| Guard each expression with `CASE` or `FILTER` | Not built. Every scanned row would pay, and an arbitrary bound has no such guard. |
| Run the rewritten plan in a subtransaction, and the original plan after an error | Chosen. The planner already makes both plans, and it covers errors that nobody has listed. |

`NyalaSpeculation` costs a second executor start, a subtransaction and a buffered result. That was not measured. A
statement with a volatile function, recursion or row locks loses the rewrites that can fail.

One guess was wrong: that the second plan could keep the first one's snapshot. A single scan chooses a snapshot that covers
only its own tablets, so the fallback failed with `SNAPSHOT_NOT_CONFIRMED`. No row has been returned by then, so it takes a
new one. A cursor's or a transaction's snapshot is kept.
