# A waiting range drop blocks clients without routes (open)

**Found by:** the work on [range changes during an outage](bug-added-range-blocks-available-tablets.md).

**Symptom:** A range was dropped while its tablet was down. A new client got `UNAVAILABLE` for the whole table, while
clients with cached routes used the other ranges. In 0.3.0 both failed.

**Cause:** The table's earliest snapshot is final only once the removed tablets are fenced, since they may still commit
writes. A scan with routes that omit them could silently lack those rows, so clients refuse such routes.

**Not fixed:** The masters would have to serve the previous definition and routes until the fence, and so store both. No
code was tried.

**Test:** `tests/known_bugs/test_range_drop_blocks_new_clients.py`.
