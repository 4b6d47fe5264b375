# A native write failed after its range was replaced (narrowed)

**Found by.** The fifth independent check of the connectors.

**How it showed.** An unbounded range was dropped and a bounded one added. The next write of each open client failed with
`SCHEMA_MISMATCH`, and succeeded when it was repeated.

**Cause.** The pipeline orders writes by tablet, so it moves them only to a tablet with the same bounds.

**Fix.** `write_rows` and Python's writers submit the unapplied rows once more, and a producer resends its sequence number. They do not
after a cancellation, if the session has submitted anything since, or if a later row with the same key was executed.
A native commit routes the encoded rows of that table again by their keys, in the order of its tablets, which keeps the order of each key's rows.

`submit_write` now divides an unapplied write among the new ranges under its sequence number, as after a split, if each new tablet overlaps only one tablet of the submission's routes.
The session's later submissions wait until its queues for removed tablets are empty. A write that may have applied before the drop does not move.

**Open.**

- `submit_write` still fails once if a new tablet has keys of several former ones, as after a merge of ranges. Their writes share sequence numbers, so it would take one for
  a retry of the other, and new numbers would fence the session's held submissions. It also fails for a producer, and for a write that a split has already divided.
- So does a commit that has staged rows on the removed tablet, where they are lost, or on the new one, where the moved rows cannot precede them.
- A producer's new sequence with over `max_tablet_write_bytes` for a range that was divided is bound to its old parts. Its rows for that
  range are not stored, and it is [unknown in every resend](resend-across-other-bounds-is-unknown.md).

**Cost.** One more lookup of the cached routes for each blocking write. After a range drop, a session's new submissions wait for the answers to its writes to that range.

**Test.** `tests/process/python/test_replaced_ranges.py` and `tests/scenario/client/replaced_range_test.cc`. The latter and `tests/known_bugs/test_write_to_replaced_range_fails.py` have the expected failures.
