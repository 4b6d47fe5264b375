# A data disk that hangs

**Problem.** A disk that hung without errors blocked each worker thread that touched it, and with them the flush slots and the memory of all replicas. So after 5 s of one test write,
a server with [several disks](several-disks.md) counted as down. One slow sync on a busy disk did the same.

## Containment

| Option | Why not |
|---|---|
| An executor per disk | One scan covers the tablets of all disks. Blocked flushes would still hold their slots, their buffers and the mutex of memory shortages |
| Replace each blocked thread | The same resources stay held, and a replica cannot stop while one of its tasks runs |
| Signals or asynchronous I/O | The kernel does not interrupt these waits, and `io_submit`, `open` and `close` can block too |
| Restart the server without the disk | A process with a blocked thread does not exit, and keeps its lock and its port |
| **Threads per disk that make only the system calls** | A thread switch per uncached operation |

A caller can then stop waiting. It gets an I/O error, which all callers handle already. An abandoned operation owns its buffer, so writes and buffered reads are copied once.
Direct reads are not, and a batch of them takes one switch. What `cachestat` finds in the kernel's cache is read by the caller, with `O_NOATIME`, because an access time can wait for the file system's journal.

An abandoned rename or write may take effect after its error. So a *suspended* disk rejects every operation until all abandoned ones have ended and all its replicas have stopped.
To their files, that is a crash of the process.

## Busy or hung

No timeout can tell them apart, so the costly decision comes late. *Progress* is a completed sync or uncached read, or any request of any process that the kernel's statistics of the device count.

| State | No progress for | Or one operation takes | Cost of a wrong decision |
|---|---|---|---|
| Suspended | 10 s | 30 s, as long as Linux waits for a SCSI or NVMe command | Its replicas replay their logs. They keep their files and count toward majorities |
| Failed | 45 s | 300 s | They are copied |

Between the two, the server puts no further load on the disk. Seconds are counted by polls, so a paused process blames no disk. A tree is removed file by file, and data is synced once per MiB,
so no operation is long by its size.

The waiting callers poll, rather than the event loop. A start, which lists the disks on the loop, therefore survives a hung one too.

## Evidence

One server had two tables on two disks, each with a client that inserted 2,000 rows and counted them, about 15 times a second. `fsfreeze` stopped one ext4 file system for 60 s. It was suspended after 11 s, failed after 46 s,
and was in use again within 2 s of the thaw. Every count was right, and the other table's slowest round took 0.1 s, before the freeze.

The simulator's tasks are atomic. An operation on a hung mount fails at once there, but its task keeps a thread and withholds its results until the same watchdog suspends the disk, and a mutation takes effect when the hang ends.

## Cost

Only replica directories pay it. The figures are the CPU time of the process in µs, from three alternating pairs at a machine load of 97.

| | Calling thread | Isolated |
|---|---|---|
| Writing and syncing 1 MiB | 432, 570, 425 | 769, 832, 642 |
| A cached read of 8 KiB | 1.3, 1.4, 1.4 | 1.6, 1.8, 1.9 |
| A batch of 8 direct reads | 76, 77, 86 | 109, 80, 100 |

## Limits

- Until the suspension, uncached reads of the hung disk can occupy all threads of a priority. The server is then slow for its other replicas too.
- btrfs, FUSE and network file systems have no device statistics, so only the server's own operations count as progress.
- A server does not exit while the kernel holds one of its operations.
