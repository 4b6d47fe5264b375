# The console gave no age to a busy cursor and did not list a row stream

**Found by.** The independent check of the console.

**How it showed.** A cursor that was fetched in a loop had the age 0 s. A native row stream was listed only after a
quarter of the history window. A `WITH HOLD` cursor was not listed.

**Cause.** A gateway reported either a session's statement or its transaction. A tablet server knew a stream only during
a request, or by its lease.

**Fix.** A transaction that is over a second older than its running statement is reported too. A tablet server remembers
the streams that were continued in the last 3 s; one that idles longer is listed again when it takes its lease. A `WITH
HOLD` cursor is rightly absent: its rows are in the gateway, and it holds neither the table nor its history.

**Cost.** A stream of several chunks stays listed for 3 s after its end.

**Test.** `test_busy_cursors_and_row_streams_are_listed_with_their_age` in `tests/process/console/test_console.py`.
