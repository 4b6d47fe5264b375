# The text of a float32 depended on the other rows

**Found by.** The independent check of the fixes to storage and SQL.

**How it showed.** `np.float32(0.1)` for a text key was `0.1` alone, and `0.10000000149011612` beside an integer.

**Cause.** NumPy scalars in a mixed list became Python objects before they were
[grouped](python-decimal-text-depends-on-other-rows.md).

**Fix.** The grouping comes first, and each group is converted as a whole list is.

**Cost.** None.

**Test.** `test_text_of_a_value_is_independent_of_other_rows` in `tests/process/python/test_column_conversion.py`.
