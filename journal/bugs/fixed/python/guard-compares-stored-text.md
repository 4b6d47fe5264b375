# A guard compared stored text

**Found by.** The independent check of the native clients.

**Symptom.** A guard of type `timetz`, `inet` or `jsonb` skipped the newer row and applied the older one.

**Cause.** `check_guard_types` listed the types whose text has another order, and the list was incomplete.

**Fix.** `SqlType::has_text_order` lists the types whose text has their order, for guards and filters. Any other guard is `UNSUPPORTED`: ordering it on
the tablets would be a new feature of the log.

**Cost.** None. A `char(n)` guard still compares its padding, which differs from SQL only for a value that ends in a control character.

**Test.** `test_a_guard_keeps_the_greater_value_or_is_rejected`.
