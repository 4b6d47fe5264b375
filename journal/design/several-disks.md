# Several disks in one tablet server

**Problem.** A server had one directory. Several disks needed RAID or one process each, and flushes and merges delayed the WAL's syncs.

## What lives where

| Option | Why not |
|---|---|
| Spread each tablet's files over all disks | One failed disk costs every replica, and a split could not link its parent's files |
| A WAL on each disk, with the replicas that it logs | A sync per disk and commit. Each disk would hold votes, and so need its own identity, boot record and witnesses |
| **One WAL, and whole replicas on the other disks** | The loss of the WAL's disk costs the server |

With the last one, the existing checks of old disks stay as they are, because the identity and every vote are still in one directory. A separate `--wal-directory`
would have parted them, so the data directory is the WAL's disk, and the new flag names the others.

A replica's disk is not recorded. A start lists the disks, so the WAL's format is unchanged, mount points may change, and earlier directories need no conversion.

## Disks of different ages

Old files under a current WAL were safe already: the log either continues them, or the replica is copied.

Newer files under an old WAL were not. The old log can have an uncommitted entry at the files' index, which a later leader had overwritten. The replica then took that entry
for committed. Each flush now stores the term of its last entry, and a replica whose log has another one is copied. Two alternatives lost: a WAL position in
each disk would have to be synced before every flush, and timestamps are ordered only within one log.

A server with a new identity removes the directories of other IDs once all tablets are healthy. With a mistyped path, that would have been a stopped master's catalog or
another cluster's replicas. So a directory with an identity is rejected, and only a disk that is marked with the cluster's ID is cleaned.

## Failures and space

Replicas on a dead disk ran from the cache until 8 flushes each had failed, and each of those paused all flushes for a second. A test write per disk and second
now stops them together. They keep their logs and votes, so the usual copy rebuilds them. A disk that [hangs](hung-disks.md) ends in the same way.

Such copies could fill the surviving disks, and make one failure cost the whole server. A copy therefore needs twice its size, and the masters otherwise repair elsewhere.

Placement alone cannot keep disks even: replicas grow, and the successors of a split stay together. So a nearly full disk moves replicas away. A move through the network
copy was simpler, but gives up the log, and a tablet's only replica has no source. The same moves empty the WAL's disk after an upgrade.

## Not built

- A flush that finds one disk full makes the whole server count as full, until a move has freed space.
- Two directories on one file system count its free space twice.
- Queries spill to the WAL's disk.
- No throughput was measured: the test machine has one disk.
