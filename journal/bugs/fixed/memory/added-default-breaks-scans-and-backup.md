# A long added default broke full reads, exports and backups

**Found by** the independent check of storage.

**Symptom.** After `ADD COLUMN terms text DEFAULT '<10 kB>'` on 20,000 rows, at a limit of 256 MiB, `COPY TO` gave 54000,
and `nyala backup` and `nyala export` failed, also after a restart.

**Cause.** The existing rows share the default, so a block's `string_bytes` omit it, and a chunk chose an interval of several blocks.
`RowBuffer::add_batch` copied the default for a whole block before it checked its limit. The chunk would have repeated the interval with
fewer rows, but it kept the failed executor, whose size `ReadJob::check_memory` then rejected.

**Fix.** `RowBuffer` counts a batch's strings before it copies them. A batch that does not fit is added in halves, so the buffer
exceeds its limit by one row at most. A chunk drops its failed executor.

Rejecting such a batch outright would be simpler, but `ORDER BY ... LIMIT 1` over a block of ties keeps only one of its rows, and must succeed.

**Cost.** One more pass over the lengths of a batch's strings.

**Test.** `test_table_with_long_added_default_is_read_in_full` and `test_queries_of_long_added_default` in `tests/process/cluster/test_read_memory.py`.
