# PostgreSQL 18.6 crashes on some queries without tables (open)

**Found by.** Running queries of a later PostgreSQL's regression suite through a gateway. Three ended their backend with a segmentation fault.

**Symptom.** `SELECT array[]::varchar(500)[] GROUP BY ROLLUP(cast('true' AS boolean))` restarts every session of the gateway.

**Cause.** It lies in PostgreSQL: that query also crashes the packaged 18.6 in single-user mode, without Nyala. The other two were not tried there.

**Fix.** None was tried. Check the next minor release.
