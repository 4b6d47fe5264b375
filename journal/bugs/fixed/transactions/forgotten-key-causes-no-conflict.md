# A deleted row caused no conflict after 1,024 others

**Found by.** A reading of [the fix of starved inserts](other-keys-starve-insert.md).

**How it showed.** Transaction A inserted a key and ran a query. B inserted and deleted that key, and changed what A had
read. If 1,024 more rows of the tablet came and went, A committed too.

**Cause.** A commit's checks must give the same result on every replica, so they use only a bounded list of deleted keys.

**Fix.** A check of an absent key fails if the tablet has forgotten a key that was inserted after the query. The gateway
then looks its keys up with a read, which need not be a function of the log: the inputs of merges stay for the history
window, with their deleted rows. If none was used, it sends the commit again, with checks from that read's snapshot on.
A commit with DDL is sent only once, so it reads first. Old log entries lack the new flag and replay as before.

The independent check of storage found that a load of 1.5 million rows then never committed beside a queue: the tablets
forgot further keys during each lookup. So a second rejection now reserves the whole tablets, as does a commit with DDL and
over 1,024 such keys. That load commits in 12 s, and took 5 s without any of this.

A Bloom filter of forgotten keys was rejected, because a transaction with many keys would always meet a false match. A
longer list costs memory in each tablet and bytes in each manifest, and only moves the limit.

**Cost.** Beside a busy queue, a read and a second commit, and for a load a third, during which the queue waits. A
transaction gets 40001 although its key was unused if the history is gone by then, which a longer `history_window` cures.

**Test.** `tests/sql/transaction/test_purged_keys.py`, and `check_key_history` in the storage model.
