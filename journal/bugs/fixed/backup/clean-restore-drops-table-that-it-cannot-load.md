# `pg_restore --clean` dropped a table that it could not load

**Found by.** The independent check of suspected bugs.

**Symptom.** A table of 201 million rows was dropped, and its `COPY` then failed with 54000.

**Cause.** A dump loads a table in one transaction, whose size is limited. Only the gateway and its client enforce that limit: the tablets stage the rows on disk.

**Fix.** The limit does not apply under the settings with which a dump begins. Committing the `COPY` in parts would not be enough, because the rewrite that adds the key is one transaction too,
and failing `pg_dump` would leave large tables without a dump.

**Cost.** A restore can use any amount of the gateway's temporary disk space, as `nyala.atomic_commit = off` already could.

**Test.** `test_a_restore_has_no_transaction_limit`.
