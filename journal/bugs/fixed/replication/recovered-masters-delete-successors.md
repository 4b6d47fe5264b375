# Recovered masters deleted the successors of a split

**Found by.** The design of [splits](../../../design/tablet-splits.md), as a limit.

**Symptom.** All masters are restored from images older than a split, and recovered with `--recover-incarnation`. The table, which
the images know, lost its rows.

**Cause.** A recovery skips the IDs that the lost changes may have used, and every allocated ID without a record counted as retired.
Servers delete such replicas when they register, before any report. Also, only DDL had the timestamp tablet log the masters'
positions, so an image from just before an automatic split could start without a recovery, and would allocate the successors' IDs again.

**Fix.** The catalog keeps the skipped IDs apart. A successor saves and reports its origin, and the masters replace a listed tablet by the
widest reported successors that cover it. A skipped ID is retired only when a running replica shows that it holds no part of a listed tablet.
A plan starts a fence epoch, for which the split waits.

**Rejected.** Keeping the successors without adopting them leaves the table unusable. Matching them by table and partition would
mix in the tablets of a missed truncation.

**Test.** `tests/scenario/master/missed_split_test.cc`.
