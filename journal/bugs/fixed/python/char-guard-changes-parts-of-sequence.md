# The program of a `char(n)` guard changed the parts of a producer's sequence

**Found by** the independent check of [the fix that caused it](char-guard-replaces-control-character.md). No release had the bug.

**Symptom.** A client of 0.5.0 sent 300,000 rows with such a guard. Their resend by the new client gave `OUTCOME_UNKNOWN`.

**Cause.** The program's parameter counted toward `max_tablet_write_bytes`, so the rows fell into other parts, and the fingerprint differed.

**Fix.** The sizes omit that parameter.

**Cost.** Such a part can have up to twice `max_tablet_write_bytes`.

**Test.** `the_program_of_a_char_guard_does_not_change_the_parts_of_a_sequence` in `tests/scenario/client/sql_value_test.cc`.
