# Review of shared counters, the bulk writer and upserts through views

The review read commits 32ceda13, 9db8d3df and c66051fc line by line, and ran SQL against release builds on one machine.

## Hidden rows

**One leak, now fixed:** [a derived condition showed a hidden value](../bugs/fixed/privileges/derived-condition-leaks-hidden-row.md). It concerns reads.

No write reached a hidden row. A role with only a filtered view tried upserts in `WITH`, in `BEGIN ATOMIC` and under `EXPLAIN ANALYZE`, `RETURNING old.*`, updates of the key,
`MERGE` with `NOT MATCHED BY SOURCE`, and updates that return at the commit. The error of a `CHECK` constraint showed no column that the view omits.

`add_conflict_checks` takes every view with `RowExclusiveLock` in the range table for a part of one chain. That holds because `CREATE RULE` is rejected, and must be revisited if it is ever accepted.

## Increments and RETURNING

No error was found.

| Promise | Why it holds, or what was run |
|---|---|
| Replicas decide alike | Sharing and parking depend only on the form of logged operations. A failed bound is a no that stays queued. The checks are ordered by column and key. `prepare_time` of parked work and the returned values are in the saved state |
| No overflow follows a yes | A vote counts prepared, ordered and parked work. Later work either votes with the same bound, or is parked until the earlier votes are decided. Staged work and deletions share no key |
| `CHECK`, version columns, policies | A checked column needs a program, which shares no key. A table cannot gain a version column. Writes under row security are rejected |
| Version 6 | The client sets neither flag, and reservations keep their encoding |
| Exactly once | Ten sessions ran increments of eight rows near the limit of `smallint`, assignments and `RETURNING` through six kills and two changes of the tablet count. All rows counted the 1,273 acknowledged increments, 584 returned values were consecutive, and the only error was 22003 |
| Returned values | They equal PostgreSQL's for 27 types and values, also in keys where the type allows that, after a dropped column, and for `SET id = excluded.id` |
| DDL on another gateway during the statement | A changed type gave 40001, a dropped column 42703, and a new constraint 23514, each without an effect. A truncation and a split gave the right row |

**The changed fault test is as strict as before.** `commits_of_the_same_rows_time_out_behind_a_lossy_link` keeps its link, its timeout and its 100 commits, and its condition restores the locks that it is about.
Plain increments pass that schedule, which `commits_increments_of_the_same_rows_behind_a_lossy_link` now asserts.

**Three other tests had stopped testing locks,** because their increments now commute: `a_long_queue_for_the_same_rows_does_not_time_out`, `contended_commits_wait_for_at_most_one_rerouting_per_client` and
`serializes_contended_increments_with_native_writes`. They now use `make_locking_increments`, and pass with unchanged limits. SQL and process tests that create contention with increments were not searched for.

## Bulk writer

No error was found by reading.

- **Order.** A tablet's entries leave in order, whichever server's queue names the tablet. New routes are adopted only when no entry is unsent. An entry for a replaced tablet is held or divided like any earlier submission.
- **Memory.** Open entries take at most half of the limit, so the writer cannot wait for itself. One batch can exceed the limit by its own size and an entry per tablet.
- **Errors.** The first failure ends the load. Only an update or a deletion has the outcome `kNotFound`, so accepting it hides no lost insert. A key without a range fails with an error instead.

## Not checked

Real processes of two versions, tablet copies during shared votes, native writes beside shared votes outside the simulator, and the pacing by follower lag.
