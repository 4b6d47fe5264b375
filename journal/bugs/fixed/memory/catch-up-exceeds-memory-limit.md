# Catching up exceeded the memory limit

**Found by** the independent stress check. A server with 150 replicas missed 250 rows of 2 MB. After
its restart it took over 500 MiB under a limit of 256 MiB.

**Causes.** The report named the first.

- The server's limit on unapplied entries applied only to a replica that already had some, so each
  replica held one batch.
- A leader checked a peer's send capacity before it read entries from the WAL, and sent them without
  another check. All groups passed the check at once. The restarted server held 398 MiB when its WAL
  had written 70 MiB, and the leaders exceeded their limits too.

**Fix.** Replicas queue for replay tickets, of which only the first few may read from the WAL, or
deliver more than 32 KiB while the server is above its limit. A server runs at most 4 WAL reads for
one peer.

| Change | Peak of the restarted server, MiB |
|---|---|
| Tickets alone | 450 to 485 |
| The limit on reads alone | 358 and 394 |
| Both, in 8 runs | 217 to 241 |
| ... and the changes for [large writes](unaccounted-objects-exceed-memory-limit.md) | 199 to 208 |

Both limits were counts, so rows of 15 MB still took 409 MiB. They now fall, down to 1, with the size of the recent WAL
reads. That gave 186 to 254 MiB, because the small reads of other replicas raised the limits again, and because a
leader read its next entry before the follower had reported its congestion. The size now holds for 3 s, and a leader
discards a large entry that a congested follower cannot take: 174 to 240 MiB in 36 runs. That margin is too
narrow for a test, which therefore has rows of 10 MB: at most 212 MiB in 9 runs, against 388 and 396 before.

**Cost.** Under a small limit, replicas wait for each other's replay, so a few slow tablets delay the
rest. Waiting replicas poll every millisecond. The effect on the time to catch up was not measured.

**Test.** `tests/process/cluster/test_catch_up_memory.py`.

**Open, by reading.** A replica keeps its turn while it executes a large transaction. If such replicas have all turns after a restart,
other tablets wait for them.
