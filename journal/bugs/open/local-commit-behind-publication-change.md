# A local commit applies as a waiting change of the publication has filtered it

**Found by** the independent check of [the fix for waiting commits](../fixed/ingest/waiting-publication-change-filters-commits.md).

**Symptom.** `nyala ingest postgres` is the synchronous standby, and a new row filter waits for it. A transaction with `synchronous_commit = local` then changes two tables.
Until the reload, the target has its change of one table and the old row of the other. The reload corrects that.

**Cause.** The source filters that transaction by the invisible publication. The stream delays only invisible commits, and this one is visible.

**Possible fix, not attempted.** Confirm such a commit first, and wait until the publication's change is visible. That must tell a committed change from one that is still open.

**Test.** `tests/known_bugs/test_local_commit_behind_publication_change.py`. It is not strict: the source sends a keepalive between the two commits, and the reload comes first if a batch ends there.
