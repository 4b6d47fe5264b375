# Sequences

**Problem.** ORMs declare `serial` or identity keys by default, and the gateway refused them. A
PostgreSQL sequence is a local relation, so two gateways, or one after a restart, would return the same
values.

## Where the state lives

None of the rejected options was built.

| Option | Result |
|---|---|
| Values from the clock and a gateway ID | Needs no coordination, but `serial` has 31 bits, and `START`, `INCREMENT` and `setval` would mean nothing |
| A hidden Nyala table | Works while the masters are down, and a backup would include it. But `CREATE TABLE` and `INSERT` in one transaction need it before the commit creates it, and every tool that lists or restores tables would have to know it |
| **One value per sequence in the masters' catalog, with compare-and-set** | About 60 lines in the master. A gateway reserves 1,000 values with two calls. The cost: inserts that need a new block wait for the masters |

## Restarts

`setval` after a bulk load must discard the blocks of other gateways, or their next inserts collide
with the loaded keys. The DDL log already reaches every gateway and waits for them, so `setval` runs
`ALTER SEQUENCE ... RESTART`, which gives the sequence a new ID. A rollback then needs no undo in the
masters. The ID first derived from the transaction's start time, but a restart after `ROLLBACK TO` would
have found the state of the one that was rolled back. Each logged statement now has a random ID.
Later, [the replay of `setval`](../bugs/fixed/sequences/sequence-restart-repeats-values.md) stopped waiting for transactions, and
[an open restart](../bugs/fixed/sequences/uncommitted-restart-repeats-values.md) got a lock on all gateways. Now
[a rollback keeps `setval`](../bugs/fixed/sequences/rollback-undoes-setval.md).

## Replacing nextval

Built-in functions bypass `fmgr_hook`. Rewriting calls in the planner hook would miss `COPY` defaults
and the arguments of `CALL` and `EXECUTE`, and each miss returns duplicates silently. The gateway instead
gives the built-in functions a planner support function, which every path to the executor consults.
Identity columns use a node of their own, which only `INSERT`, `UPDATE` and `COPY` create.

The block is kept in the sequence's own page, where PostgreSQL's `ALTER SEQUENCE` resets it
transactionally. The page is not logged, so crash recovery could bring back values that were already
returned. The count is therefore tagged with a random number that changes with shared memory.

The comparison with a temporary table found that a long `VALUES` list consumed one value too many: its
rows became `unnest` calls in the target list, beside which PostgreSQL evaluates a default once more to
learn that the arrays have ended. They are now in a subquery.
