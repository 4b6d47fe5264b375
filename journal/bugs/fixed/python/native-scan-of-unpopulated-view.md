# A native scan of an unpopulated materialized view returned no rows

**Found by** the author of [the fix to the export](../backup/export-of-unpopulated-view-is-empty.md).

**Symptom.** A query gives 55000, but a scan through a native handle succeeded with no rows. So did `nyala export` with `--since` or `--consumer`,
or if `REFRESH ... WITH NO DATA` committed between its check and its snapshot.

**Cause.** A table's definition did not say whether it is populated, and a scan does not ask the masters.

**Fix.** From cluster version 7 on, `SqlRules.is_unpopulated_view` says so. It needs no timestamp, because it changes only together with a truncation: the definition whose tablets have answered a scan has the state at its snapshot.
So the scan checks after their answers. A check before them would reject a refreshed view for as long as the client kept its definition. Gateways mark the existing views at the finalization.

**Rejected.** Asking the masters after an empty scan would fail while they are down, and could not tell the state at the snapshot.

**Test.** `tests/sql/ddl/test_unpopulated_views.py`.
