# Repair beside other delays, and a server's return

**Problems.** Any rise in latency cut the [limit on copies](copy-throttling.md) to its minimum, and shared machines have such rises all the time. A server that was down for over 30 s got a full copy of every replica with writes.
A restarted one took all its leaderships at once, with a cold cache.

## The rate of copies

[The governor](heavy-work-governor.md) bounds the bytes that all heavy work has in flight, so it could have replaced the limit on the rate. Both were built. `DataMovementTest`, p99 of writes during the repair of one of six servers, over normal:

| Control | Link | Writes | Share of the spare bandwidth |
|---|---|---|---|
| The governor alone, with chunks of 256 KiB | 16 Mbit/s | 55 times, and reads were rejected | 0.61 |
| | 64 Mbit/s | 7.6 | 0.47 |
| | 400 Mbit/s, two seeds | 2.3 and 1.7 | 0.57 and 0.56 |
| The same, with a floor of 1.5 and 1 unloaded round trips instead of 2 | 400 Mbit/s, two seeds each | 3.2 and 1.7; 5.6 and 1.6 | 0.49 to 0.55 |
| The limit on the rate, from its own journal | 16 Mbit/s | 1.4 to 1.6 | 0.68 to 0.79 |

A window keeps the link's queue full: its least size is 128 KiB, and its floor two round trips. Pacing below the link's rate leaves the queue empty. So **the rate limit stays, and its chunks are background responses:**
they follow all other frames of a connection's sender, and share the governor's window with loads, backups and heavy queries. The limit no longer falls below half of its peak of the last minutes, and the window bounds the queue if that is too much.

With 20 ms of foreign delay during every second period of 2 s, `copy_throttle_test.cc` keeps over half of the spare rate. **None of this was measured on real machines,** and the last row is not on the links of the others.

**Wrong guess.** That `--min-copy-rate` could be kept by sending chunks in the foreground while a source was behind that rate. Each pause between two copies then ended in a burst, and doubled the p99.

## Only what it missed

| Option | |
|---|---|
| Compare the old files with the source's by hash | Replicas flush and compact independently, so their files differ |
| Ship the rows that changed since its last timestamp | It needs history for that long, and a second way to build a replica's undo and retry records |
| **Keep the log** | Chosen. Production writes about 1 MB/s per server, so 30 minutes take 2 GB |

Every voter keeps it, also for up to 5 minutes after the return, because leaders move every few seconds. A replica stops when its log has an entry for each KiB of its files, since a copy is then cheaper; that constant is an estimate.
Half of the spill space stays for the members that are being copied. Otherwise a load beside a dead server would discard their entries too, and the repair would never end.

## Leaderships

The warm-up of a replica's pages starts from the reads that its server gets, so a server that waits for a warm cache without leading would wait forever. It takes one leadership, waits for the warm-up that this starts, and then takes 4, 16 and the rest.
In the simulator, whose caches are always warm, the p99 of the 8 s after a rack's return was 1.0 to 1.07 times the normal one. The gain with cold caches was not measured.
