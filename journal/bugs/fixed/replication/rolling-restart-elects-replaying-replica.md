# A rolling restart gave the leadership to a replica that was still replaying

**Found by** the independent check of the core, on real processes.

**How it showed.** A server was down during a commit of 80 to 95 s. After its start, `nyala status` showed no under-replicated
tablet, although it still replayed that commit. SIGTERM of the next server transferred the leadership to it, and a one-row
INSERT failed after 31 s with 58000, although the third replica was current.

**Cause.** Transfers and elections compare logs, not applied indexes, and a leader with an apply backlog never yielded.

**Fix.** A leader whose term's first entry has been committed but not applied for 3 s sends `kTransferQuery` with that entry's
index to the other voters, and repeats it every 3 s. A voter that has applied the entry answers with the ordinary request for a
transfer. Votes, commitment and the choice of a transfer's target are unchanged, and without an answer the leader stays. Earlier
versions ignore the offer. The 3 s exceed the masters' longest retry delay, so that a leader with a backlog can remove its predecessor.

Not built: a target that refuses `kCampaignNow` would delay a shutdown or a move when every voter has a backlog. A later
campaign of such a replica would not cover transfers, or a backlog that it learns of only from its own commit index.

**The remaining stall.** The tablet then still stalled for 3 s. Only the predecessor needs that delay, so the other voters now also get offers after 3, 6 and 12 ticks.
An offer at every third tick was rejected on paper: a target that fails its transfers would keep the log closed, and so block its own removal.

**Cost.** The tablet stalls for about 0.4 s, and has one more transfer. So does a new leader that needs that long for an ordinary backlog. `nyala status` still does not show an apply backlog.

**Tests.** `FailureDetection.a_new_leader_with_an_apply_backlog_yields_to_a_current_follower` fails without the fix, after a
resignation and after a crash. The next test bounds the stall, and fails without the early offers. The two after that cover a resignation and a removal while every follower has a backlog.
