# A C++ lookup missed the key that it had written

**Found by.** The independent check of the native clients.

**Symptom.** `get_rows` returned no row for an unpadded `char(n)` or a renamed enum label. A `ScanPlan` filter missed them too, and ordered numerics as text.

**Cause.** Only writes normalized their values. The rules for filters were part of the Python module.

**Fix.** `get_rows` normalizes its keys as a deletion does. The rules for filters moved to `client/scan/sql_comparisons.h`, and apply to every plan of a
client that does not trust its values. The equality of a `char(n)` key pads the constant instead of trimming the column, so that the scan still seeks.

**Cost.** A C++ filter now takes an enum value's current label, and the comparisons that Python rejects are rejected in C++ too.

**Test.** `tests/scenario/client/sql_value_test.cc`.
