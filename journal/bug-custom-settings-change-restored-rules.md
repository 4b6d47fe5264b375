# `custom.conf` changed the rules of a restored table

**Found by:** a tester of the operator's tools.

**Symptom:** With `standard_conforming_strings = off` and `extra_float_digits = 0` on one gateway, a table that was
restored by name had another `CHECK` and default there.

**Cause:** Changes without SQL were formatted and parsed under the worker's own settings.

**Fix:** They run under fixed values of all the settings that the log records for statements.

**Test:** `tests/sql/test_replay_settings.py`, `test_custom_settings_do_not_change_a_restored_table`.
