# A key of a domain over char(n) admitted duplicates

**Found by.** The independent check of SQL writes.

**Symptom.** A row that was copied from a `varchar(5)` was not found by its key, and a second row with that key was accepted.

**Cause.** PostgreSQL omits the length coercion if the source has the domain's type modifier, so the value had no padding. Lookups pad their operands.

**Fix.** `format_stored_text`, through which every SQL write and table rewrite passes, pads the value.

**Cost.** Keys that 0.5.0 stored without padding stay so until the table is rewritten.

**Test.** `test_a_varchar_is_padded_for_a_key_of_a_char_domain`. Its file, `tests/process/interchange/test_value_identity.py`, passes each type through each interface.
