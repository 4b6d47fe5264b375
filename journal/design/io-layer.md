# The I/O layer

**Problem.** The simulator must run production code, so everything reaches time, threads, disk and
network through interfaces. Those interfaces sit under every message and sync, and the roofline says
that messages and syncs, not bytes, are the cost of 60 servers on one machine.

**Choices**, made on paper before anything could be measured:

| Question | Options | Choice and reason |
|---|---|---|
| File interface | Asynchronous for everything; blocking calls on a pool | Blocking, except for the WAL write. Flush and compaction stay straight-line code. The simulator runs a task atomically, so it can cut the power at the Nth file operation inside one |
| Socket writes | Write at each send; write once per loop iteration | Once per iteration, after the deferred tasks, so the messages of all tablets share one system call |
| Timers | One asio timer each; an ordered map behind one asio timer | The map. Nearly every timer is an RPC timeout that is cancelled within milliseconds |
| Priorities | One pool with priority queues; a pool per class with nice values | A pool per class. A queue cannot rank the work of different processes on one machine, and needs its own rule against starvation |
| Local authentication | A shared secret; TLS for everything; TLS for the handshake only | On loopback, a mutual TLS handshake and then plain frames: one mechanism, no cost per byte |
| Row encoding | Columnar per tablet; row by row | Row by row, encoded once per batch. With 3,000 tablets an entry holds about one row, so a columnar layout would be all headers |

**Traps found in the design.**
- After a TLS handshake the stream may have read ahead into the first plain frame. So the server
  sends one byte after the handshake, and the client sends nothing before it.
- Checking certificate validity periods would let a wrong wall clock cut a server
  off from its cluster, against the promise that clocks do not matter, so the check is off.

**Failed: short time slices.** A write crosses about eight wake-ups, and each can wait behind a scan.
Commit `253027e` asked the kernel for a 0.3 ms slice on the event loop and the WAL thread. `wide`, 12 s,
three alternating runs on an otherwise idle 32-core machine, with one writer thread:

| | Default slice | 0.3 ms |
|---|---|---|
| `status_board` p99, ms | 95, 45, 47 | 55, 55, 55 |
| Acknowledgement p50, ms | 122, 33, 36 | 900, 836, 850 |
| Server cores | 20.8, 20.1, 20.4 | 21.0, 21.3, 21.2 |

Queries gained nothing, and the writer fell behind its schedule. The likely cause is that each of its
60 sends per batch woke a server that then preempted it. The change was reverted. It also suggested
that one writer thread is at its limit in `wide`, so the benchmark now uses four there.
