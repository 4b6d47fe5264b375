# A source that waited for the stream deadlocked with its snapshot

**Found by** the independent check of clients and connectors.

**Symptom.** With `synchronous_standby_names = '*'` and no other standby, a reload stopped the stream and the source's commits.

**Cause.** The commits waited for the closed stream, and the new slot waited for them.

**Fix.** For such a source, the slot has a lock timeout, and [a snapshot without a slot](repeated-truncation-stalls-whole-stream.md) follows. Its position precedes the waiting commits. If no attempt succeeds, as when they began before a change of the publication, the stream applies them, and tries again.

Confirming the commits on another connection would claim that Nyala has them. A first version required every running writer to be visible or in the stream, and never passed one that waited for a row of a waiting commit.

**Cost.** The source's commits wait during the copy. The last case applied transactions before the reload, and a first copy still waited, until [a later fix](synchronous-standby-applies-changes-before-reload.md).

**Test.** `test_copy_completes_as_the_only_synchronous_standby` in `tests/process/ingest/postgres/test_stalled_streams.py`.
