# Cluster time

**Problem.** Cluster time followed the median wall clock. With two of three clocks 8 days ahead for 5 s, every producer's record
expired, and a resend applied twice. After a jump of one day ahead and back, cluster time stood still for that day, and no history
was discarded. Timestamps had two jobs, wall time and age, and a jump breaks the second.

**Options**, compared on paper:

| Option | Result |
|---|---|
| Elapsed time only, with a bounded slew | Sound, and one mechanism. But no machine can measure the downtime of the whole cluster. After 3 days, timestamps would lag for 300 days at a slew of 1%. They would mislead as commit times, and clients would lose the margin by which a scan takes one round, which comes from their wall clock |
| Keep following the wall clock, and cap the age that one entry adds | A glitch of 5 s still moves timestamps by 8 days for good. An idle tablet with a lease needs periodic entries |
| Slew while running; step only at a start without a running peer; mark steps in the log | **Chosen** |

**Marking steps.** No new record is needed. A step at a start precedes the first entry of a term, which is a no-op. A running server can
still meet a step, when a partition heals or a master relays a timestamp, so a leader appends a no-op then too. At apply, the interval
before a no-op extends every retry record and lease. An election on an idle tablet therefore prolongs them by its idle time, which only
delays cleanup. Downtime does not count toward a producer's 7 days.

**Rates.** A fast clock shortens lifetimes, so the clock gains at most 1%, and producers' records last 1/64 longer than promised. It
loses up to 10%, which only stretches the history window. A burst of 250 ms in each direction absorbs ordinary corrections.

**SQL snapshots** take timestamps, never wall times. With correct clocks a timestamp is still Unix microseconds times 1,024, also
after days of downtime.

Guesses that did not survive the design:

- Continuing from every observed timestamp. Clients propose 2 ms ahead and a restart resumes 500 ms ahead, so these margins would
  accumulate. The clock stands at a lead below one second, as before, and continues only from a greater one.
- Sending only issued timestamps in frames. Idle servers that slew differently would drift apart unseen, and the next write would be a
  step. Frames now carry the current time of a synchronized clock.
- Counting every continuation as a step. A client that extrapolates at full rate pulls a slewing clock along, which would mark a step
  every 10 s, and an idle tablet's leases would never expire.
