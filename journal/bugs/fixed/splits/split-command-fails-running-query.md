# `nyala split` failed a query on the only gateway

[The same bug](split-command-fails-running-queries.md) has the cause, the fix and the test.
