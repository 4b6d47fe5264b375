# 57014 for applied rows (not reproduced)

**Found by:** The independent check of commits, as a lead.

**Symptom:** With `nyala.atomic_commit = off`, 2 of about 96,000 cancellations gave 57014 although the rows were
applied.

**Cause:** Probably the driver's own `DEALLOCATE ALL`, which a cancellation can hit after the statement. With prepared
statements off, 24,453 inserts in four forms under a stream of cancellations gave 57014 for 6,826 and 40003 for 110, and
no row of the former was stored. A later run of 614,543 inserts gave 57014 for 139,264 and 40003 for 652, again
with none of the former stored. The reported rate would have given about 3.

**Fix:** None.

**Test:** None.
