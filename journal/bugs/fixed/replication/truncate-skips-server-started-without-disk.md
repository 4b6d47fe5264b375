# `TRUNCATE` skipped a server that had once started without its disk

**Found by.** The independent check of the core.

**Symptom.** The server of a sole replica started with an empty mount point, and `TRUNCATE` succeeded. Back with its disk while the
master was down, it served the removed row, and acknowledged an insert that was lost.

**Cause.** A replaced identity counted as lost, although its disk may return.

**Fix.** For a truncation or range drop, only `nyala recover --accept-data-loss` makes a server lost. It now covers replaced servers.
Abandoning them already for a tablet without survivors would save the operator one step, but would ban intact disks before anything
needs that. `DROP TABLE` still skips a replaced server, which is now fenced like one that was [declared lost](../operations/drop-table-trusts-declared-loss.md).

**Cost.** Truncating a table whose majority was wiped reports 40003, and finishes with `nyala recover`. A replaced disk needs the masters to return.

**Test.** `a_truncation_waits_for_replaced_disks_until_they_are_abandoned` in `tests/scenario/master/recovery_test.cc`, and
`a_disk_that_was_not_mounted_does_not_serve_its_dropped_table`. `a_table_without_survivors_can_be_truncated` expected the unsafe success.
