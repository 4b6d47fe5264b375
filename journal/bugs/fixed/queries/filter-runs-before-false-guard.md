# A filter ran before a false one-time condition

**Found by.** The independent check of queries.

**Symptom.** A cast above a distributed window raised 22P02.

**Cause.** The one-time condition was appended to the input's local conditions.

**Fix.** The servers apply it, before those.

**Test.** `test_guards_precede_failing_expressions`.
