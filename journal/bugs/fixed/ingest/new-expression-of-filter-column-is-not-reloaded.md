# A new expression of a row filter's column was not reloaded

**Found by** the independent check of ingest.

**Symptom.** After `SET EXPRESSION` on an unpublished column of the row filter, the table kept the former rows.

**Cause.** Only published columns were compared, so the rewrite looked like `VACUUM FULL`.

**Fix.** The state has the versions of the filter's columns, in a field of its own. Within `publication_version`, they would have reloaded every filtered table after the upgrade.

**Cost.** None.

**Test.** `test_new_expression_of_filter_column_causes_reload` in `tests/process/ingest/postgres/test_changed_source.py`.
