# An added range made the available tablets unavailable

**Found by:** the independent check of the core.

**Symptom:** A range was added while one tablet of the table was down. Every other tablet of the table then failed too, until
that one returned. Dropping the range of such a tablet did the same.

**Cause:** The available tablets got the new version and refused the old routes, but there were no new routes: a new range
was placed only after all tablets had that version, and a table has none until its removed tablets are fenced.

**Fix:** A new range is placed at once, and only the creation of its replicas waits for the other tablets. After a removal,
the remaining tablets get the new version only once the removed ones are fenced, so cached routes keep working. A client
without routes still waits for that fence.

**Cost:** The two steps of a range drop no longer overlap.

**Test:** `tests/sql/ddl/test_range_changes_during_outage.py`.
