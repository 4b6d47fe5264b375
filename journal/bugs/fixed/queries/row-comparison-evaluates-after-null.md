# A row comparison continued after a NULL field

**Found by.** The independent check of queries.

**Symptom.** `(score, total / quantity) > (1, 0)` raised 22012.

**Cause.** It was expanded to AND and OR, which continue after NULL.

**Fix.** It becomes a CASE if a later field can fail.

**Test.** `test_guards_precede_failing_expressions`.
