# Some simulator seeds end with an error that their faults do not excuse

**Found by** new seeds of 0.6.0. All but 960001636, which was not tried there, fail in the same way at 6edab513. None reports a lost write or a wrong answer.

| Seed | A producer's write | Cause |
|---|---|---|
| 961000784 | Times out 8.2 s after the last fault, where 8 s are allowed | The injection site `replication.small_appends`, which leaves a replica 256 unacknowledged bytes. With delays of 20 ms, its tablet commits 70 entries a second, and has a backlog of up to 350 after the faults. The product has no such limit |
| 961015414 | Times out 20 s after a period in which a tenth of all file operations failed | All three replicas of its tablet failed to open seven times, counted as damaged and waited for a copy, which none could give. Each would have opened its data again after a backoff. By reading, `reopen_if_due` postpones that by 5 s while there is a leader, and so also for the failed replica that leads to hand over its log. That happened in two terms. The run ends there, so it does not show when the tablet would have returned |
| 961005388 | Is a resend with an unknown outcome | Not traced. A range was dropped, and added again 0.5 s earlier with more tablets. A full disk had delayed the archiving of one tablet's records |
| 960001636, 9150371 | Times out during splits | Not traced. They resemble [a known case](write-times-out-during-repeated-splits.md), but `can_exceed_short_timeout` does not cover them |

**Fix.** None was tried, and the simulator's checks are unchanged. For the second seed, a leader without data should not count as a source of copies, which its followers cannot tell yet.

**Test.** None: any change of the code can alter a seed's schedule, and no directed one is known. `nyala-simulate --seed SEED` repeats the first three at 6eed196b.

**A move that does not end.** Seed 710002265 ran at 3915c56e with a local patch that dropped commit messages, so it cannot be repeated. One server lost its data, and the operator trusted another's disk. Every tablet then had three running replicas,
but the masters still counted one as moving 90 s later. By their counts, it had a learner on the trusted disk whose copy never started.
An unconfirmed suspect is a vacant or deleted replica that stays unverified after the trust, and so ignores offers.
