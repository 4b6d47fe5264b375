# What a server does without disk space

**Problem.** A full server kept accepting entries until its last WAL segment was used up, and then counted as hung. It could no longer
vote, confirm a read or record the deletion that would have freed space. If only its flushes failed, it refused writes but kept its
leaderships, so one full disk blocked its tablets. Servers on one machine fill up together, so this was also the whole cluster's state.

| Option | Objection |
|---|---|
| Stop at a threshold of free space | Another program can take the rest |
| Keep a reserve file, and delete it when needed | Flushes, or that program, take the space first |
| **Spend the preallocated rest of the WAL only on control records** | Chosen |

A leader therefore sends a full follower no entries, unless no majority has space. Then it refuses proposals instead, and the full
followers get only what reads wait for, such as a new leader's first entry.

That was not enough. Reads extend the clock ceiling four times a second, at one 4 KiB block each, which uses up a lightly loaded
server's 256 KiB segment in 16 s. A larger margin only postpones that, and makes a restart push cluster time ahead. So the ceiling moves
to a one-block file that is overwritten in place. A test reads for 5 minutes on full disks, and then drops the table.

A full server used to stop its heartbeats once it hung, and so was replaced by accident. Now the master does it on purpose, after the
grace period, and stops as soon as the server has space again.
