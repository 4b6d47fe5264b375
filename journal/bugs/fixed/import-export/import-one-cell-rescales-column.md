# One cell multiplied a column by 1,000

**Found by:** The independent check of earlier leads.

**Symptom:** One `0,5` made 2,000 values `1.250` be stored as 1250.

**Cause:** Any value with one reading decided the separator of all values with two.

**Fix:** Such a value is never a thousand without `--decimal-separator`. It is a fraction only as `1.250` in a
comma-separated file, or if values with one reading outnumber it. Refusing every such value was rejected, since nearly
every large file of floats has one.

**Cost:** More files need `--decimal-separator`.

**Test:** `test_one_cell_does_not_rescale_its_column` in `tests/process/interchange/test_import_ambiguity.py`.
