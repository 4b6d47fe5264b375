# String dictionaries exceeded the memory limit

**Found by** the independent stress check. 40 small tables with 20 text columns each took 895 MiB
under a limit of 256 MiB.

**Cause.** Each text column kept up to 8,192 strings, even if all were unique, and nothing limited
the sum.

**Fix.** The dictionaries of a server share an account of 1/16 of the limit. Half of it is reserved
for dictionaries below 16 KiB. A page whose value gets no code uses views, as it did with a full
dictionary, so no result depends on the limit.

**Cost and limits.** Once the account is full, new values are scanned as strings, which is slower.
There is no eviction.

**Test.** `test_text_columns_of_many_tables` in `tests/sql/write/test_storage_memory.py`.
