# An import that was repeated beside its suspended run duplicated rows

**Found by** the independent check of clients and connectors.

**Symptom.** A non-atomic import into a table without a key was suspended and repeated. The repetition succeeded, the first run then failed, and its rows stayed as duplicates.

**Cause.** The locked record made the repetition draw new hidden keys, like an independent import. But it fenced the first run, like a successor.

**Fix.** A non-atomic run fails before it writes while another process has the record and may have stored rows. Once that process has ended, the repetition replaces its rows.
Taking over the hidden keys would let two intended imports both succeed with one copy of the rows.

**Cost.** Two non-atomic imports of the same files cannot overlap. Before, the later one fenced the earlier.

**Test.** `test_a_repetition_beside_a_suspended_run_is_rejected` in `tests/process/interchange/test_import_without_key.py`.
