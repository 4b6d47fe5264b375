# A `char(n)` guard replaced a greater stored value

**Found by** the author of [the fix for the guard's own value](../queries/char-guard-compares-padding.md).

**Symptom.** SQL stored `a`, tab, `b`, and a native upsert with the guard `a` replaced it. In C++, a guard that set nothing was not padded, so `kGreaterOrEqual` failed for an equal value.

**Cause.** The tablet compares the padded bytes, and a control character sorts before a space.

**Fix.** The client adds a row program: the unpadded value must exceed the stored bytes too, or the padded one equal them. Servers of 0.5.0 evaluate that, so no format changes.
A producer's fingerprint omits the program, and so equals that of 0.5.0. A text that is only a guard is normalized like a stored one.

A first version trimmed both sides in the program, but only scans have that expression.

**Cost.** A batch with such a guard is copied, and has the value twice. Upserts of 500,000 rows took 0.23 to 0.40 s, and 0.27 to 0.40 s before.

**Test.** `test_a_char_guard_has_the_order_of_sql`, and `a_char_guard_that_sets_nothing_ignores_the_padding` in `tests/scenario/client/sql_value_test.cc`.
