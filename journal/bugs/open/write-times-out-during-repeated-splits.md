# A write with a short timeout fails during repeated splits (open)

**Found by.** The simulator, in seeds 818024600 and 818127921 at 08a6bdf3.

**Symptom.** A producer's write with a timeout of 2 s times out while a small table expands. Each message and disk operation takes up to 20 ms, and no server fails.

**Cause.** In the first seed, the write and those before it pass through three generations of successors. Each costs about 0.6 s: a new leader rejects writes until its replica has opened,
the client tries the other replicas meanwhile, and a recovering queue sends only its first write. In the second, leaderships also move between the splits.

**Frequency.** All [timeouts of this kind](write-times-out-across-broken-link-and-truncate.md) that were traced had that timeout and message delay, and no fault that explains a timeout.
About one seed in 65 has such a scenario, and a patched runner selected them. Whether the last two rows differ by chance is unknown.

| Commit | First seed | Selected seeds | Timeouts |
|---|---|---|---|
| Near 7f2fcb07 | 811,000,000 | 1,000 | 4, all since fixed |
| Near 3b9978b4 | 813,000,000 | 2,000 | 1 |
| 08a6bdf3 | 818,000,000 | 2,000 | 6 |

Of the last six, 818010423 and 818114727 have a truncation and a broken link from the clients. 818073965 and 818107959 have a truncation and an expansion. Only the first of these four was traced.

A directed schedule has the same waits without a truncation: a producer submits 20 rows every 50 ms while 1 tablet becomes 16, and messages and disk operations take up to 20 ms.
A write takes about 0.15 s, and the slowest of a run 0.9 to 1.5 s in 20 seeds. By reading, it waits in turn for the split of its binding's tablet and for those of its rows.

**Fix.** None was tried. A successor could hold a write until it has opened, but that saves only the client's retry delay of up to 0.1 s, and neither the flush, the creation nor the election. In seed 818010423, writes that may have applied went to the truncated tablet once more before their lookup, which cost 0.3 s.

Pauses between the generations were simulated by doubling the tablet count every 20 s. The slowest write of that stream, in seconds, in six seeds:

| Delays of up to | One split | 1 to 32 tablets at once | With pauses |
|---|---|---|---|
| 20 ms | 0.3 to 0.5 | 0.7 to 1.0 | 0.5 to 0.6 |
| 70 ms | 1.9 to 2.6 | 3.2 to 4.1 | 2.0 to 4.4 |

They were not built: with the test's delays even one split exceeds the timeout, and a transaction waits only 5 s for the whole expansion of a small table.

Not counting these waits toward the timeout, as queries do, was rejected: callers use a write's timeout as a bound on its duration.

**Test.** `known_bug_a_write_times_out_during_repeated_splits` in `tests/scenario/client/split_test.cc`. It needs longer delays: with 20 ms, such a stream had no timeout in eight seeds.
