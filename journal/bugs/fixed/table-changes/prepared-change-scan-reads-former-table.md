# A prepared change scan reads a swapped table's predecessor

**Found by** the independent check of the native clients.

**Symptom.** After two renames, a prepared `nyala.read_changes(NULL::t, ...)` returned no rows. After `ADD COLUMN`, it lacked that column.

**Cause.** PostgreSQL records no dependency of a cached statement on the table behind a row type.

**Fix.** Parse analysis adds an unused range table entry in the form of an expanded view. The plan cache locks its relation and analyzes the statement again after DDL.
A dependency that the planner adds would only plan the old analysis again, and a `regclass` constant takes no lock, so a statement in an open block would miss the invalidation.

**Cost.** One more walk over each analyzed query.

**Test.** `tests/sql/ddl/test_outdated_handles.py`.
