# A change scan misses the rows that the reader's own settings have hidden or shown

**Found by** the review of the promises.

**Symptom.** Under the policy `tenant = current_setting('app.tenant')`, a reader copies a table as one tenant, and reads the later changes as another. It gets no deletion of the first tenant's rows, and none of the second's unchanged rows.

**Cause.** The policy is evaluated for both snapshots with the scan's settings.

**No fix is possible.** `nyala.read_changes` has only two timestamps. The reader above and one that has always been the second tenant make the same call on the same data, and need different results.

| Option | Obstacle |
|---|---|
| Report every visible row as an upsert, and every hidden one as a deletion | It is right for both readers, but reveals the keys of all hidden rows |
| Store the settings with a consumer | It covers no scan by timestamps. A policy's functions can also use the client's address, temporary tables or any other state of the session, and which settings they read depends on the rows |

**Workaround.** Reload the destination after a change of such a setting, or keep the value in a table, whose [changes are followed](../fixed/privileges/removed-member-reads-new-rows.md).

**Test.** `tests/known_bugs/test_change_scan_ignores_reader_settings.py`.
