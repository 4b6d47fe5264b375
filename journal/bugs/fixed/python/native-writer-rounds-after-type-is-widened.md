# A native writer rounds to a former type

**Found by** the independent check of DDL and migrations.

**Symptom.** After `timestamp(0)` became `timestamp`, an open handle still rounded to seconds.

**Cause.** Python converted values with the rules of its handle. The C++ client sent its first write again under the new version, with the values of the old one.

**Fix.** A write remembers the version that converted its values, and fails if a written column has another type. The blocking calls then convert the rows again.
A producer's binding has the same check, so that no sequence number is bound to rounded values. Once it is bound, the write began before the DDL, and applies.

**Cost.** The first `submit_write`, commit or running import after such a change fails with `SCHEMA_MISMATCH`.

**Test.** `tests/sql/ddl/test_outdated_handles.py`.
