# `nyala split` disconnected a cursor

[The same bug](split-command-fails-running-queries.md) has the cause, the fix and the test.
