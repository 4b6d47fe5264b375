# A missing Python value became an empty string

**Found by.** The independent check of the fixes to storage and SQL.

**How it showed.** A null Arrow scalar, or NumPy's `NaT`, in a list for a text column was stored as `''`, and as a key
it overwrote that row.

**Cause.** [The fix](python-decimal-text-depends-on-other-rows.md) that formats values by group took only `None` for
missing. No release has it.

**Fix.** `format_values` keeps NULL.

**Cost.** None.

**Test.** `test_values_are_stored_as_given[text]` in `tests/process/python/test_column_conversion.py`.
