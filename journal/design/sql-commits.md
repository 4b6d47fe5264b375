# Atomic commits in the gateway

**Problem.** Version 0.2.0 applied each row of a SQL transaction by itself. Concurrent sessions showed
half-applied transfers, and two of them could both win one guarded `UPDATE`. The client library's
`Transaction` gives atomicity. What remained was to decide what a commit must check, and how a single
statement can avoid showing a conflict. The figures are from a 32-core machine with a load average
near 100, and so are rough.

## What a commit checks

| Option | Result |
|---|---|
| The version of each row that was read, as in 0.2.0 | Rejected. `SET w = f(w)` starved for up to 29 s behind writers of another column. A second compare-and-set of a row also conflicted with the first, which took a mechanism for replacing earlier operations. |
| **The allowed outcomes of each operation, and the values of the columns that were used** | Chosen. `REPEATABLE READ` keeps the version check, because PostgreSQL fails there on any change. |

A check is an update that changes nothing, placed after the operations that the read saw. So one
mechanism serves compare-and-set, skipped rows and reads of a transaction's own writes, and operations
carry no conditions. It costs a second lookup of each evaluated row at the tablet. A blind operation
that was predicted to be skipped is its own check. A read's check outlives the rollback of its
savepoint, because PostgreSQL's row lock would too.

50 read-modify-writes of a row that 20 other sessions increment:

| The others increment | Median | Maximum | Conflicts |
|---|---|---|---|
| Another column | 9 ms | 18 ms | 0 |
| The same column | 51 ms | 125 ms | 153 |

The guess was one conflict per statement, since the first reserves the key. It is three. A reservation
excludes only younger transactions, which is the likely cause; that was not confirmed.

The cost: a transaction that increments a hot row and then reads it now fails with 40001, where 0.2.0
returned a value that the commit did not produce. The pgbench test needed `--max-tries`.

## Retrying a statement

PostgreSQL has no hook around a statement and its commit, so the statement commits from inside the
executor or utility hook.

| Option | Result |
|---|---|
| Evaluate only the conflicting rows again, as in 0.2.0 | Dropped. A rejected commit names one row, and a conflict in a subquery's input could not be retried at all. |
| Run every statement in a subtransaction | Rejected without measuring: the first execution cannot be reused there, so each write would start its executor twice. |
| **A new execution of the plan; a subtransaction only if it calls a volatile function; a real commit and rollback for `DO`, `CALL` and `EXECUTE`** | Chosen. A subtransaction would forbid `COMMIT` in a procedure. |

In the extended protocol a statement is its whole transaction only if Sync follows. Version 0.2.0 peeked
without waiting, which failed if the message had not yet arrived or was still encrypted. That only cost
exact row counts then, but would now show 40001. Waiting is safe, because the client gets no reply
before its next message. Execute, Flush and Sync in one packet needs a second byte of lookahead, which
PostgreSQL lacks, so the gateway consumes the Flush and performs it.

## An error means no effect

Results are converted for the client once before the commit, with PostgreSQL's own receiver and a socket
that discards. That covers encodings, column names and missing binary output functions without listing
them. Deferred triggers and `ON COMMIT` actions are run early. `NOTIFY` cannot be: its queueing step
would run twice. Its error, and any other after the cluster's commit, becomes 40003. That was tried once with a 64-page queue, a
setting that a gateway does not offer, so no test covers it.
`emit_log_hook` was
the first idea for that, but PostgreSQL skips it for messages below `log_min_messages`.

The gateway used to forget a cancellation at the end of each commit, so a `DO` loop that commits ignored
most of them. It now forgets it only if the statement has ended. A delay of cancellation during the
commit was written and removed again: the client library already has one.

## Evaluating SET early

A blind write computes its values before it knows whether the row changes. Making only error-free
expressions blind would have lost `SET x = excluded.a + 1`, which can overflow. Instead built-in
functions without side effects run early, and an error sends that row through a read. The first version
of lazy subqueries also deferred the parameters of a correlated `SET (a, b) = (SELECT ...)`, which are
set per row; the comparison with a heap table found it.

A blind upsert used to apply a repeated key in order. It now takes the same path through a read, which
raises 21000 only if the first occurrence changed the row. The benchmark's skewed batches relied on the
old behavior, and now merge their events.

## Many operations on one row

Each statement replayed all earlier operations on its row: 10,000 increments took 21 s. Merging
operations was rejected, because savepoints and cursors need the intermediate states. Instead every
16th state is cached with the stored row that it came from. A query uses it only if that row is
unchanged. A row count uses it regardless, and saves the round trip too.

| Increments in one `DO` block | Three runs |
|---|---|
| 1,000 | 23, 22, 16 ms |
| 10,000 | 110, 142, 133 ms |
| 100,000 | 1.26, 0.89, 1.09 s |

## Large statements

Rows stay in the gateway's buffer and its spill file until the commit, and are staged from there.
Staging while the statement runs would overlap the two, but savepoints and reads of own writes need the
buffer anyway. One `INSERT` of 10 million two-column rows took 7.3 s, and the backend peaked at 253 MB.

## The benchmark

`nyala bench --profile smoke --duration 8 --via sql`, alternating, at 10,000 rows/s. A batch is up to four
statements in sequence. Every run passed its checks, and no commit was aborted.

| `--atomic-commit` | Batch p50, ms | Batch p99, ms | `status_board` p50, ms |
|---|---|---|---|
| `on` | 57, 47, 57 | 131, 92, 123 | 16, 12, 19 |
| `off` | 24, 23, 24 | 82, 48, 77 | 8, 6, 6 |

Twice the round trips give about twice the latency. Queries slow down as well, presumably because they
wait for undecided commits. The `dense` profile was not run on this overloaded machine.
