# A non-atomic import that is repeated on another machine duplicates rows

**Found by** the review of the fix for repeated imports.

**Symptom.** After an interrupted `nyala import --no-atomic` into a table without a primary key, the same command on another machine stores the first run's rows again. So does one of input above a transaction's limit, which cannot be atomic.

**Cause.** Only a local record tells a repetition from a second import of the same rows.

**Not attempted.** These were considered:

| Option | Obstacle |
|---|---|
| Hidden keys from the file's content | A second, intended import would silently add nothing |
| A record in the cluster, by the file's content | It cannot tell a dead import from a slow one of an equal file on another machine, and would merge the two. A missing row is worse than a repeated one |

**Workaround.** Use the default, which is atomic. Or repeat the command with the same paths and a shared `XDG_STATE_HOME`.

**Test.** `tests/known_bugs/test_import_repeated_elsewhere.py`.

## A renamed and rewritten table

Before cluster version 6, a repetition [recognizes its table](../fixed/import-export/import-misses-rewrite-before-finalization.md) by the ID or by the name. After both a rename and a rewrite it has neither, and adds the rows again.
Taking the record of any dropped table would reject an import of the same files into an unrelated one. The same test file shows it.

## A run that began beside another

Found by the independent check of [the fix for suspended runs](../fixed/import-export/import-beside-suspended-run-duplicates-rows.md). A non-atomic run that begins beside an atomic import of the same files gets the record with index 1.
Once that import has succeeded, a repetition creates record 0 and examines no other. So it adds the rows again, whether the run was killed or suspended.
`ImportRecord::open_record` would have to list all records of the import first. That was not attempted. The same test file shows it.
