# A dry run of repeated keys exceeds the memory limit

**Found by.** A reading of the manual of 0.3.0, which admitted it.

**How it showed.** A transaction that inserted 80,000 rows of 4 KiB and then updated them took a server past its limit of 256 MiB.

**Cause.** The evaluator kept every changed cell of a key until that key's last operation, and a count for each repeated key.
Its filter also partitioned the keys by the top bits of their hash, which are alike within a tablet.

**Fix.** It keeps only the columns that some operation reads. All evaluators of a server share a quarter of the block cache. One that
exceeds its part drops the last quarter of its range of hashes, and evaluates those keys in a later pass. Keys are independent, so the
earliest rejection of all passes is the one that a single pass finds, and replicas with different limits vote alike.

Partitioning into temporary files would take linear time. But a vote must not fail on one replica, so a full disk would need the passes anyway.

**Cost.** Each pass reads all chunks, so the time is quadratic once the kept cells exceed the limit. Under 256 MiB, inserting 2.3 GiB of text
and appending to every row committed in 183 s with a peak of 239 MiB. That includes two restarts, after 15 and 55 s, each of which began the
dry run again. A write to another table took at most 2.5 s, at a load average of 80.

**Test.** `test_transaction_that_writes_its_keys_twice` in `tests/sql/transaction/test_large_transactions.py`; the order of rejections in
`tests/scenario/client/long_transaction_test.cc`. The storage model test and the simulator inject a limit of 1 KiB.
