# An export of an unpopulated materialized view succeeds with no rows

**Found by** an independent check, as a lead.

**Symptom.** `nyala export` replaced its file with an empty one, where a query gives 55000.

**Cause.** The view's table exists and is empty. Only the SQL catalog says that it is not populated.

**Fix.** The export asks the masters, which [know that](table-restore-loses-partitions.md) from cluster version 6 on. A scan through a native handle, which must work without them, still
[reads the empty table](../../fixed/python/native-scan-of-unpopulated-view.md).

**Cost.** One more call to the masters in an export of a materialized view.

**Test.** `tests/process/interchange/test_export_of_views.py`.
