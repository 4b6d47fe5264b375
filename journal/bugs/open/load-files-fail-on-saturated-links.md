# A load by files fails on saturated links

**Found by:** the first load of 3 billion rows with [attached files](../../design/attached-files.md), on 60 machines with 3,000 tablets.

**Symptom:** After about 130 s, all 60 loaders ended with `OUTCOME_UNKNOWN: the retry is older than the tablet's retry records`. Four fifths of the rows in builds were returned.
No smaller run had shown it. `BulkWriter` therefore uses files only with `NYALA_EXPERIMENTAL_LOAD_FILES=1`.

**Cause of the error,** from the code, not yet reproduced: A write's `first_attempt` is the time at which it entered a build, which may stay open for 40 s and is awaited for 90 s.
If that call fails, the write is ambiguous and keeps this time. Its repetition waits in `BulkSender`'s queue behind up to 2 GiB of returned rows, and arrives after `kRetryWindow`.
An ordinary write gets its time only when it leaves that queue.

**Cause of the returns:** Each machine sent 70 to 105 MB/s throughout, retransmitted 35 to 110 segments a second, and won about 350 elections.

| Builds that failed | Reason |
|---|---|
| 9,807 | The leader changed, so the clients sent the whole build again |
| 554 | A member did not answer a step of the copy within 10 s |
| about 770 | A member was being replaced, or was not ready. The masters' balancer made about 2,460 copies |
| 138 | The file expired before its entry |

`FileLoadSender` has a fixed window of 512 KiB per server, and a leader accepts a write at once. So nothing slows 60 loaders as the links' queues grow, where the row path's `SendWindow` does.
The queues probably caused the elections and the failures of peers, and each of those added traffic.

**Fix:**

1. Give `FileLoadSender` and `LoadFileTransfer` windows that follow the delay, so that Raft's messages pass.
2. After an ambiguous end, resolve a tablet's writes at once and without their rows: log a small command that reports the client's highest applied sequence and rejects files with its pending writes. The unapplied ones then get a new `first_attempt`.
3. Keep a build when the leadership moves: the former leader is still a member, so it can finish the file, and ask the new one to log it. Until then, the balancer should not move a tablet with a build.

A simulator test needs links of limited bandwidth, and loaders that hold more than two minutes of the row path's rate.
