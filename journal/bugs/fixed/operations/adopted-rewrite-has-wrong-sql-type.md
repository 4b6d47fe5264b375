# Recovered masters adopted a rewrite under the wrong SQL type

**Found by.** The review of [the adoption of rewrites](master-recovery-deletes-rewritten-table.md), which caused it.

**Symptom.** After a missed change from `text` to an enum type, the table showed a renamed value under its first label. After one from `numeric` to `text`, it could not be read. `recovered_N` showed first labels too.

**Cause.** Tablets stored only the stored types, and many SQL types are stored as text.

**Fix.** The descriptor of a rewritten table's tablet has its columns' SQL types and enum values. Any difference makes it `recovered_N`, which gets those types.
A type that the survivor lacks is replaced by its base type. An enum type with a renamed value cannot be, so SQL omits that table, and the native client shows its labels.

Rewriting the table under the survivor's type was no option: only a gateway can convert values, and some have no such value.

**Cost.** A rewritten table's tablets each store its enum values. That extends format version 5 of the descriptor, which no release has.

**Test.** `test_missed_changes_of_sql_types_show_no_wrong_values` in `tests/process/cluster/test_recovered_catalog.py`.
