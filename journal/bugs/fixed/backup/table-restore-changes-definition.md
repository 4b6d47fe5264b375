# A restore defined some tables differently

**Found by.** The independent check of operations.

**How it showed.** An identity on a column that was added with a default was lost. `public."sales.2027"` became
`sales."2027"`. The names of primary keys and identity sequences, and constraints that are NOT ENFORCED, were lost.

**Cause.** `ADD GENERATED` ran while the column still had the default of the schema. The masters' name of a table does
not tell which dot ends the schema, and the rules recorded none of the rest.

**Fix.** The default is dropped first. `SqlRules.Details` records what was missing. A change of those alone, such as by
a rename, does not raise the version that writers need.

**Cost.** None.

**Test.** `tests/process/interchange/test_table_restore.py`.
