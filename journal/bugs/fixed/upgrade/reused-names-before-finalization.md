# Before the finalization, a handle can miss the reuse of its name

**Found by** the author of [the fix for SQL statements](../python/handle-writes-retired-table-before-finalization.md).

**Symptom.** At cluster version 5, a native handle can keep writing to a renamed table or column after another one has taken its name.

| Case | Why it stays |
|---|---|
| A master of 0.5.0 leads | It neither makes tablets reject older writes, nor reports lost names |
| A native client's DDL or a restore takes the name | Its request has no `expected_position`, so an appended copy of the rules could overwrite those of concurrent DDL. With one, it would fail beside any DDL. No code was tried |

`nyala upgrade finalize` ends both for later DDL.

**End.** 0.7.0 runs at no cluster version below 6, and never beside 0.5.0.

**Test.** `test_handle_fails_after_a_native_table_takes_its_name` in `tests/compatibility/test_converted_cluster.py`.
