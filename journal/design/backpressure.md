# Backpressure for backlogs and followers

## Problem

A leader slowed writers only for its own write buffers. Three backlogs had no bound:

- With a large memory limit and slow flushes, the WAL and the replay after a restart grew until the buffers were full.
- Nothing limited the rowsets that waited for a merge.
- A follower that applied too slowly kept acknowledging entries, and fell behind without its leader knowing.

There was also no way to slow maintenance, so none of this could be tested.

## Choice

Every cause becomes a pressure on the existing scale, and the throttle takes the highest. Each peer frame carries
the sender's pressure in one byte.

**Per server, not per tablet.** A request holds the writes of all tablets that one server leads, so delaying one
tablet's part delays the client's batch anyway. The cost is that one tablet's merge backlog slows other tables.

**A peer can slow a leader but not stop it.** Otherwise a minority could stop all writes, which Raft exists to
prevent. A peer's pressure counts as at most 0.97, where a leader still admits 1 MB/s.

**A follower's lag counts by its trend.** A threshold on its size was rejected without being built: a restarted
server replays up to 256 MiB, and would slow its peers although it is catching up. The pressure instead rises while
the number of overdue entries does not shrink. In the model in `policies_test.cc`, a writer that offers three times
the follower's rate ends with the follower less than two seconds behind.

**The rate limit pauses between operations.** Pacing the writes inside a flush would hold a pool thread asleep,
and the memory would still be released only at the end.

## What failed

- A server that had suspended apply counted as idle, so it polled once a second and its pressure rose four times too
  slowly. The simulated follower fell over 100 MB behind before the leader slowed down.
- At first, peers reported only their backlogs, on the guess that full buffers would soon appear as overdue entries.
  They did, but only after apply had been suspended: under a threefold overload with a 1 GiB limit that happened 25 to
  60 times in 10 s, and latest-snapshot reads waited 130 ms on average. Peers now report their buffers too.
- With maintenance limited to 431 kB/s, one flush released tens of megabytes and was followed by a long pause. Writers
  got 700,000 rows through at once and then nothing for 20 s, and one write timed out after 3 minutes. The released
  memory now stays in the pressure and fades over the pause.
- A restarted server reported no pressure until it had caught up, so one that could not catch up never did. The
  exemption now ends after a minute.

## Deadlines

A request's timeout is as short as 250 ms, so that a stalled tablet does not withhold the results of the others. The throttle's delay of up
to 500 ms counted against it. The server then appended the writes, answered at once that their outcome was unknown, and got them again:
under overload it logged each such write twice. The timeout now starts at the admission, and the request also carries the client's real
deadline, which bounds the delay. Refusing every request whose delay exceeds its timeout needs no new field, but still sends the rows twice.

The monitor of the backlog, the throttle and the rules for peers and full disks, which were in four files, are now one `FlowController`. None
of its causes was removed.
