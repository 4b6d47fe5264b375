# A type with a sequence's name blocked a restored table

**Found by.** The independent check of the operator's tools.

**Symptom.** With a type `t_id_seq`, the restore of table `t` succeeded, but the table had no `serial` default and rejected all new rows.

**Cause.** PostgreSQL rejects a sequence with the name of a type, and the restore checked only the names of its tables.

**Fix.** `check_rule_dependencies` fails the restore before it writes anything.

**Cost.** None.

**Test.** `test_a_type_with_the_name_of_a_sequence_is_rejected`.
