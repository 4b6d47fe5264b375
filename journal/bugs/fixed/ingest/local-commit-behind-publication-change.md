# A local commit applied as a waiting change of the publication has filtered it

**Found by** the independent check of [the fix for waiting commits](waiting-publication-change-filters-commits.md).

**Symptom.** `nyala ingest postgres` is the synchronous standby, and a new row filter waits for it. A transaction with `synchronous_commit = local` then changes two tables.
Until the reload, the target has its change of one table and the old row of the other. The reload corrects that.

**Cause.** The source filters that transaction by the invisible publication. The stream delays only invisible commits, and this one is visible.

The same happened if the change waited for another standby, and with a renamed enum value.

**Fix.** Each catalog check looks for a running transaction in `xmax` of the publication's catalog rows, and of the replicated enum values. While one may have committed, nothing applies, and the commits that wait for the stream are released.

| Sign that it has not committed | Result |
|---|---|
| `pg_xact_status` | It says "in progress" until the commit is visible |
| The stream | It omits a transaction without rows. A relation message follows the change, but also each start of a stream |
| No change after a release and a delay | A clock would decide the answer |
| `pg_stat_activity` shows it idle or waiting for a lock (chosen) | Exact, but visible only to its role and to `pg_read_all_stats`, and not for a change in a savepoint |

**Cost.** Without that sign, the stream pauses until the transaction ends.

**Test.** `test_local_commit_waits_for_an_invisible_change` and `test_open_change_delays_no_commit` in `tests/process/ingest/postgres/test_hidden_publication_changes.py`.
