# 0.5.0 could not restore a backup from before the finalization

**Found by** the independent check of the operator's tools.

**Symptom.** After a rollback, `nyala restore` failed with `no such field: 'original_table_id'`.

**Cause.** The manifest printed every field, also the new ones with their default values, and 0.5.0 rejects unknown fields.

**Fix.** It omits default values. A gated field has no other value before the finalization.

**Cost.** A reader of the JSON must treat a missing field as empty. `row_count` and the outermost lists are always present.

**Test.** `tests/compatibility/test_backup_before_finalization.py`.
