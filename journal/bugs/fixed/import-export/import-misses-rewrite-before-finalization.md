# Before cluster version 6, an import that was repeated after a rewrite duplicated rows

**Found by** the author of [the fix for version 6](import-beside-rewrite-duplicates-rows.md).

**Symptom.** Until `nyala upgrade finalize`, the repetition of an unfinished import into a table without a key added its rows again if the table had been rewritten.

**Cause.** The record is named by the table's original ID, which the masters store only from version 6 on.

**Fix.** A record from before that version also has a hash of the table's name and the files. A run takes such a record if the table that it names is gone, and then fails as in version 6 unless the table is empty.

**Cost.** Each import into a table without a key reads the records of unfinished imports. A table that was dropped, created again and filled counts as rewritten, and the error names the remedy.
One that was both renamed and rewritten is [not recognized](import-repeated-elsewhere-duplicates-rows.md).

**Test.** `tests/compatibility/test_import_before_finalization.py`.
