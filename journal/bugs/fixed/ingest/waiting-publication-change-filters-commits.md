# As a synchronous standby, the stream applied what an invisible publication had filtered

**Found by** the author of [the fix for other DDL](synchronous-standby-applies-changes-before-reload.md).

**Symptom.** A transaction set `publish = 'insert'`, updated and inserted rows, and restored the option. Until the reload, the target had the inserts without the updates.
The same happened to a transaction that committed while an earlier one, which had only changed a row filter, waited for the stream.

**Cause.** Such DDL is invisible until the stream confirms it, and was recognized only by the locks of the streamed transaction. A change of the options holds none, and the source streams no transaction without rows.

**Fix.** While any transaction changes the stream's publication, no invisible commit is applied: it is confirmed first, as one with DDL is. A lock shows such a change, or else a running transaction in `xmax` of the publication's catalog row.

**Cost.** While that transaction is open, commits return before Nyala has them, and each batch reopens the stream.

**Test.** `test_synchronous_standby_applies_nothing_that_a_waiting_publication_change_has_filtered` in `tests/process/ingest/postgres/test_standbys.py`.
