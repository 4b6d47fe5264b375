# A resource error is not corruption

**Problem.** Every file error but a full disk counted as damage. With a hard limit of 1,024 descriptors, idle sessions took them all; servers
then exited, or failed intact replicas. A failed replica could only be copied, so three of them waited for each other until a restart.

## Descriptors

| Option | Objection |
|---|---|
| Count connections | Misses outgoing connections, HTTP and name lookups |
| Close the longest idle connection | A long query is idle too |
| **Keep an accepted socket only if its descriptor number is low** | Chosen. The kernel allocates the lowest free number, so nothing is counted |

One threshold is not enough: clients would lock out a restarted peer. A connection in a second range is kept if its first request is
one that only servers and administrators may send. A lightly loaded WAL could also keep 256 small segments with two descriptors
each, so it now keeps 32 old ones at most.

## Failed writes

Repeating a failed `fsync` reports success without the data. The WAL never does that: it keeps the batch in memory and writes all of it again
with `O_DSYNC`. Flushes and merges start a new file. A file whose sync has failed fails every later sync, and its cached pages are dropped.

## Failed replicas

A replica that fails for lack of a resource has an intact log, so it keeps acknowledging entries while it reopens its files. Asking for a copy
at once would cost a download for an error of a millisecond. An I/O error can also be a bad sector, so repeated ones do lead to a copy.
The lifecycle became a variant with a table of transitions, because the two that were missing (failed to opening, dropped to freed) were
not visible in five flags.

After the change, 10,800 replicas were dropped on one server by `TRUNCATE`. Its anonymous memory grew by 2.9 MiB from the 1,200th
to the 6,000th, and by 0.17 MiB over the last 4,800. Before, each kept 1.7 KB.

## Starting on a full disk

A start wrote a new WAL segment, the identity twice, and the other servers' witness files.

| Attempt | Result |
|---|---|
| Keep a spare segment across restarts | Lasts for one restart. So a restart also continues in the last segment, under a new salt |
| Pad the identity to one sector, and overwrite it in place | Worked on ext4 with one master. On btrfs the overwrite failed, and three masters waited for each other's witness files, which are larger |
| **A preallocated file with two slots beside each of those files** | Chosen |

On btrfs, the second write to a preallocated block is a copy and needs space, which ended every server. Preallocated files now get the
attribute that disables copy-on-write. Four servers on one full 400 MiB btrfs volume then answered all 666 scans of 35 s,
and all 148 after they were killed and restarted on it. On ext4 the counts were 668 and 148.
ZFS has no such attribute: a full server there keeps retrying, but cannot extend its clock ceiling, and so cannot serve reads.
