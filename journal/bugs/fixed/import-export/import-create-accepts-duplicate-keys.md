# `import --create` accepted duplicate keys

**Found by.** The independent check of the native clients.

**Symptom.** Without `--key`, and for an existing table, it kept the last row.

**Cause.** The check tested `--key` instead of `--create`.

**Fix.** It tests `--create`.

**Cost.** None.

**Test.** `test_create_rejects_duplicate_keys_for_an_existing_table`.
