# Retry records

**Problem.** A retried write must apply once. Kudu keeps its results in a server-wide table in memory and
rebuilds it from the WAL that happens to survive, so a flush, a log trim and a restart can forget a write.
Here 90,000 clients may each send single rows to random tablets, so a record per client and tablet has to
be small.

**Where duplicates are detected.** At the leader before the append, or at apply. The leader would have to
track appended but unapplied writes across elections. At apply, a duplicate costs one log entry, every
replica decides alike, and the record can be saved in the manifest change that saves the row. Chosen
without measuring: retries are rare.

**Layout.** `bench/experiments/retry_record_layouts.cc`, check and record of one single-row write, three
runs on a busy machine:

| Layout | 100 clients | 90,000 clients | Bytes per client |
|---|---|---|---|
| Hash map of clients, each with a tree of results | 63 to 81 ns | 622 to 701 ns | 168, before allocator overhead |
| Flat map of 32-byte records, with a result window only for batches and pipelined writes | 66 to 82 ns | 189 to 208 ns | 60 |

The flat map was chosen. Its cost is that a flush sorts the records, so that the saved bytes do not depend on
hash order: 19 ms for 90,000 clients (2.1 MB) on a busy machine and 9 to 10 ms on a quiet core, during which that
tablet did not apply. Now only a copy of the records stops apply, for 0.7 to 0.8 ms, and the flush job sorts and
encodes it. An insertion-ordered vector with an index would avoid the sort for a second cache miss per write; it
was not built.

**Expiry.** A record may go once no retry can be accepted: the first attempt plus 2 minutes, in log time.
Lookups treat an expired record as absent, so the sweep that frees memory need not be deterministic.

Wrong first guesses:
- Expiring at the commit time plus the window. The first attempt comes from another server's clock and can be
  ahead of this log, so a retry could outlive its record. The expiry now uses the later of the two, and a
  first attempt more than a window ahead is refused.
- Treating a restarted producer like any client. Its resent write has a new first-attempt time, so after 2
  minutes it would apply again. Such clients mark their writes, and their records last 7 days.
- One response per request with no timeout on the server. One tablet without a majority would have withheld
  the results of all others in the request.

## A resend is delivered only if those rows applied

**Problem.** A tablet knew only a producer's highest sequence. If 2 timed out and 3 applied, a resend of 2 was reported as delivered,
and its rows were missing. New rows under a used sequence were dropped in the same way.

A tablet now keeps each applied sequence with a 64-bit hash of its submission. Seven days of them are unbounded, and no summary can
answer for an arbitrary resume point, so it keeps a bounded number and answers "unknown" for older ones.

That does not catch new rows that go to other tablets than the first ones. The options were reasoned, not timed:

| Option | Result |
|---|---|
| Send every submission to every tablet | A log entry per tablet and submission |
| Ask every tablet for its highest sequence when a session starts | Free afterwards. But 90,000 producers on 3,000 tablets make 270 million entries, and one unavailable tablet blocks every start |
| Bind the sequence on one tablet, in parallel with the rows | Other rows have applied by the time that the binding fails |
| Bind first, and then send the rows | **Chosen.** A producer's submission takes two commits. They pipeline, and sessions without a client ID pay nothing |

Bindings first obeyed the order of ordinary writes. A fenced binding would then say "not applied" of a sequence that was bound on a
range that has since been dropped, so they are accepted in any order, and the rows' own tablets decide.
