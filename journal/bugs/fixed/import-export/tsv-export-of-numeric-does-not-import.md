# The TSV export of a numeric did not import

**Found by.** The independent check of the native clients.

**Symptom.** 1.234 in an unconstrained `numeric` was rejected as ambiguous.

**Cause.** Only floats and decimals were disambiguated, by a trailing zero, which would change this type's scale.

**Fix.** The export writes `1234e-3`.

**Cost.** None.

**Test.** `test_an_export_imports_whole`.
