# One cell decided a column's date order

**Found by:** A reading of the code while related bugs were fixed.

**Symptom:** One `13/01/2024` among the first days of 24 months, written month first, made all of them days of January.

**Cause:** Any value with one reading decided the order of all values with two.

**Fix:** There must be one such value for every 11 with two readings, the ratio of the first 13 days of a month. A
majority, as for decimal separators, was rejected: it would refuse the daily data of the first 23 days. In a column of
at most 11 ambiguous dates one cell still decided, until [a later fix](import-guesses-dates-and-stores-header.md).

**Cost:** More files need `--date-order`.

**Test:** `test_one_cell_does_not_decide_the_date_order` in `tests/process/interchange/test_import_ambiguity.py`.
