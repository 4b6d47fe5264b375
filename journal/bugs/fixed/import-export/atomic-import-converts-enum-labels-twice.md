# An atomic import converted enum labels twice

**Found by.** The fourth independent check of the clients.

**Symptom.** After `ALTER TYPE ... RENAME VALUE`, an atomic import rejected the new label. If another value had taken the former label, it stored that value without an error.

**Cause.** `FileConverter` turns labels into stored texts. Only the clients of `ShardedWriter` had `trusts_sql_values`, so the atomic import's client read those texts as labels again.

**Fix.** The atomic import has such a client too. Restores, ingest and Python already had one.

**Cost.** One more set of connections per import.

**Test.** `test_renamed_enum_values_are_converted_once` in `tests/process/interchange/test_import_after_renames.py`.
