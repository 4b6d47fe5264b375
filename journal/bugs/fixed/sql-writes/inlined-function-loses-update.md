# An update through an inlined function lost updates

**Found by.** The independent check of a recorded history.

**How it showed.** `UPDATE t SET value = u.value + 1 FROM get_row(1) u`, with a `STABLE` SQL function that reads `t`,
kept 119 of 200 increments.

**Cause.** The statement was searched for its own table before the planner inlined the function, whose scan then counted
as that of the target.

**Fix.** A function in `FROM` that may run queries counts as a reference to the table.

**Cost.** That of [a self-join](self-join-update-loses-update.md).

**Test.** `test_an_inlined_function_loses_no_update` in `tests/sql/write/test_self_reading_writes.py`.
