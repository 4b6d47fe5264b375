# A historical read trusts a later constraint

**Found by** the independent check of DDL and migrations.

**Symptom.** At `nyala.snapshot_timestamp`, a query omitted rows that violate a later `CHECK`, or a later unique index of a materialized view.

**Cause.** The planner excluded the table or removed a join, and no fact of the catalog history covered constraints.

**Fix.** The planner uses neither. A new fact would give 72000 for the many historical reads that are right, and a rule for historical plans alone fails because plans are cached.
Native clients can also store rows that violate a `CHECK`.

**Cost.** A member of a `UNION ALL` that its `CHECK` excludes is scanned with the filter. No join of a materialized view is removed.

**Test.** `test_read_ignores_later_constraints` in `tests/sql/read/test_historical_catalog.py`.
