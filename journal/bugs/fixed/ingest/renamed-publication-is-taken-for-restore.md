# A renamed publication was taken for a restored source

**Found by** the independent check of clients and connectors.

**Symptom.** With the same `--name`, each start failed with "has other transactions". No release has this bug.

**Cause.** [The check for a restore](restored-source-loses-changes.md) decoded the applied transactions under the new name, which did not exist at their time.

**Fix.** The state has the publication's name. Another one reloads all tables, and replaces the slot.

Skipping the check once would leave the same log for a later check, at which PostgreSQL 15 to 17 fail.

**Cost.** A third slot for a moment.

**Test.** `test_renamed_publication_is_not_taken_for_a_restore` in `tests/process/ingest/postgres/test_changed_source.py`.
