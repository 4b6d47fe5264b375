# Resuming a copy after a restart

**Problem.** A copy started from zero if either server restarted, and fetched one 2 ms chunk per round trip. On 60 machines, repair ran
at 45 MB/s under traffic.

| How to know what is already there | Objection |
|---|---|
| Trust file names and sizes | The catalog's file keeps its name, and a power loss leaves unsynced holes |
| A progress journal on the target | Another format, and a sync per step |
| **Compare each range's hash with the source** | Reads the range on both sides. Chosen: it trusts nothing |

Replicas of one tablet have different files, so only the same source helps. Its ID is in the low bits of the directory's ID, which
needs no further file. A copy waits for that source for as long as it has run, so a source that never returns at most doubles the cost.
In simulation, a copy that is interrupted halfway sends less than 1.2 times its size in all.

Eight chunks are in flight, and a source that already serves a copy refuses until the target has asked the others. Before, the first
follower was always chosen: on 15 machines, one server sent 2.3 of 10 GB and six sent nothing.
[copy-throttling.md](copy-throttling.md) has the rates.
