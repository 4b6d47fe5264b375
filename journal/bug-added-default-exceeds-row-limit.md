# An added default takes a row past the size limit

**Found by.** The independent check of leads.

**How it showed.** ADD COLUMN with a large default takes a stored row past 32 MiB, so the table's own export does not
import.

**Cause.** ADD COLUMN reads no rows, so it cannot compare their sizes with the limit.

**Fix.** **Open**, and not yet attempted.

**Test.** `tests/known_bugs/test_added_default_exceeds_row_limit.py`.
