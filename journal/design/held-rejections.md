# A rejected prepare holds its work

**Problem.** Every replica computes a prepare's vote by a dry run. A yes locked keys and a no did not, so later writes got their timestamps from the vote,
and no replica could continue without it. A [dry run blocked its table](../bugs/fixed/transactions/cancelled-dry-run-blocks-table.md) after its client had died, and
a follower [needed chunks that did not fit](../bugs/fixed/disk-space/aborted-chunks-keep-disk-full.md) only to learn that they were rejected.

| Option | Result |
|---|---|
| Classify more kinds of entry as independent of the vote | Version 0.4.0 did. Older transactions and schema changes do depend on it |
| Log the leader's vote as an entry | A further round of replication in every commit, and a new leader must repeat the dry run first |
| Reject a chunk unless every replica has space | One small disk would fail all large commits |
| Let a full follower drop chunks before it knows the outcome | A majority could drop those of a commit |
| **Hold the work after a no too** | Chosen. Only the reply depends on the vote |

An unknown vote is then as good as either. A replica may skip a dry run that an abort follows, and may answer a fence with "prepared" as soon as no commit
precedes that fence in its log. If the vote was no, nobody has a commit, and the recovery aborts. A flag in the entry keeps the old meaning for old logs.

A single entry cannot be aborted, so a commit on one tablet also votes if it has staged chunks or 10,000 checked rows.

The coordinator's timeout of 0.7 s would restart a dry run of minutes after each pause, so a dry run has 2 s, and up to 8 s in later attempts.

**Wrong guess.** The search behind the prepare ran between slices. Tablets that wait for a slot get no slice, and the recovery needs all of their answers,
so the search now runs on the event loop. A test has 40 tablets and two threads.

**Cost.** A rejecting tablet holds later work for one more round trip, as the other participants always did.
Large commits on one tablet take the rounds of a vote. These are median times of an `INSERT` into one tablet on three servers, in three alternate runs on a busy machine.
The second build also had the release's other changes so far, but still the write leases.

| Rows | 0.4.0, ms | With this change, ms |
|---|---|---|
| 100, which does not vote | 3.8, 1.2, 1.2 | 2.5, 3.6, 1.0 |
| 10,000 | 12.5, 11.4, 11.1 | 20.6, 19.0, 14.7 |
| 1,000,000 | 824, 688, 818 | 907, 898, 966 |
