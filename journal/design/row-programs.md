# Expressions over the stored row

## Problem

A tablet could apply `column = value`, an increment and `column < value`. The upserts of
change-data-capture tools also have `t.seq IS NULL OR ...`, `IS DISTINCT FROM`, `coalesce` and
`greatest`, so they took a read and a compare-and-set, and conflicted on hot rows.

## Where the expression is evaluated

| Option | Result |
|---|---|
| One more fixed guard or action per idiom | Each combination needs a format change, and `CASE` has no fixed form |
| The scan executor on batches of 32 gathered rows | Not built. A repeated key would end the batch, an error does not name its row, and most entries of a table with many tablets have one row. Its memory limit also depends on earlier batches, which differ between replicas |
| An interpreter of one row, over the executor's compiled nodes and operations | Chosen. It is lazy exactly as PostgreSQL is, and its result depends only on the row |

Exact arithmetic, casts, comparisons, `LIKE` and `IN` call the executor's scalar functions. The other
operations call its kernels with one row. Both evaluators are tested against the same reference.

The gateway evaluates every part that does not use the stored row and sends the result as a parameter.
So `now()`, `$1` and most built-in functions need no support in the log format, and a prepared statement
always has the same program. A parameter that raises an error, or does not fit its type, sends that one
row to compare-and-set, which evaluates it only if PostgreSQL would.

A program is translated once per plan, so it may not depend on the time zone. It is also not used where
the tablet could fail although PostgreSQL succeeds, such as a product of 39 digits: a scan can be
repeated in the gateway, but a rejected write would be a wrong error.

Each kind of error has its own outcome. One outcome with an attached error was the first design, but a
per-row write and a retry record hold only the outcome, and SQL needs the SQLSTATE.

## Measurements

All are from a 32-core virtual machine with a load average near 100, so only the ratios are meaningful.

Four Python writers upserted 200 skewed keys per statement into 6 tablets. Three alternating runs of 3 s:

| Guard | Rows/s |
|---|---|
| `t.seq < excluded.seq` | 40,100, 41,000, 43,300 |
| `t.seq IS NULL OR t.seq < excluded.seq`, as a program | 36,800, 44,200, 45,300 |
| The same, forced to compare-and-set by `AND random() < 2` | 4,600, 5,100, 6,500 |

`build/release/bench/row_programs` validates and applies upserts of 10 columns. With a version guard, a
row took 0.37 to 0.62 µs in entries of 128 rows, and 1.3 to 1.5 µs alone. CPU time relative to that, in
three runs:

| Program | First version, 128 rows | Now, 128 rows | Now, 1 row |
|---|---|---|---|
| `IS NULL OR <` | 1.11 to 1.14 | 1.08 to 1.11 | 1.08 to 1.11 |
| Two subtractions | 1.15 to 1.22 | 1.18 to 1.21 | 1.22 to 1.27 |
| `coalesce` of 10 columns | 1.17 to 1.23 | 1.21 to 1.24 | 1.35 to 1.43 |
| `IS DISTINCT FROM`, of which the 8th column differs | 1.50 to 1.63 | 1.37 to 1.41 | 1.48 to 1.58 |

The gain came from three changes, which were measured together: one indirect call per stored value
instead of two, a boolean `coalesce` that stays a truth value, and string equality without an ordering.

Wrong guess: that copying 32-byte variants between nodes, and 128-bit arithmetic, explained the rest.
Passing references and adding a 64-bit path gave 1.14 to 1.22 for the subtractions and 1.18 to 1.22 for
`coalesce`, so it was reverted. Measuring each form in a process of its own also failed: the same form
varied by 50%. The benchmark now alternates the forms every 4,096 rows.

## RETURNING

| Option | Result |
|---|---|
| The tablet returns the new values with its commit reply | Rejected. The gateway would evaluate and convert the output after the commit, and an error there must mean no effect. A repeated request would also need those values in its retry record |
| The tablet returns them with its vote, and the gateway decides after the output is built | Sound, but a one-tablet statement would take 4 round trips, and each other writer of a hot key would wait for the gateway. A transaction block needs the values long before its commit anyway |
| Read the row, and check at the commit that the columns read are unchanged | Chosen when the result needs the stored row. It reserves the keys after a conflict |
| Compute the result from the proposed row | Chosen when that is exact |

The last applies to an upsert without `WHERE` whose `RETURNING` uses only the key and columns that are
set to their `excluded` value. Insert and update then give the same result, so the statement stays blind.
A floating-point key is excluded, because the stored key may be the other zero.

## The cost for writes without a program

`tablet_stores --benchmark_filter=write_and_scan/wide_newest` applied a row in 2.48, 2.00 and 2.42 µs
before programs, the size check and equal timestamps, and in 1.92, 2.17 and 1.61 µs with them. The runs
alternated on the same busy machine, so they show no slowdown but cannot resolve one of a few percent.
