# Some simulator seeds end with an error that their faults do not excuse

**Found by** new seeds of 0.6.0. All but 960001636, which was not tried there, fail in the same way at 6edab513. None reports a lost write or a wrong answer.

| Seed | A producer's write | What its log shows |
|---|---|---|
| 961000784 | Times out 8.2 s after the last fault, where 8 s are allowed | Its tablet has a backlog of entries, and applies about 60 a second |
| 961005388 | Is a resend with an unknown outcome | A range was dropped, and added again 0.5 s earlier with more tablets, while disks were full |
| 961015414 | Times out while a replica is starting or being rebuilt | Not read |
| 960001636, 9150371 | Times out during splits | They resemble [a known case](write-times-out-during-repeated-splits.md), but `can_exceed_short_timeout` does not cover them |

**Cause.** None was traced, and no fix was tried. The simulator's checks are unchanged.

**Test.** None: any change of the code can alter a seed's schedule, and no directed one is known. `nyala-simulate --seed SEED` repeats the first three at 6eed196b.
