# Review of changed fault tests

A reader who wrote none of these changes judged whether each old test was wrong, and whether its replacement is as strict.

## Up to 0.5.0

| Change | Verdict | Action |
|---|---|---|
| 60e75d1e deleted the bound of 1 s on staging into a small table | The old test was right. It measures virtual time | Restored. Today's code takes 242 to 296 ms in 12 seeds |
| b3b30348 repeated the final queries after `SNAPSHOT_TOO_OLD` | Too weak: it asked for no proof | As for the final scan, the second snapshot must be over a history window later |
| 035c93f3 compared versioned rows only with a retention of ten years, and the recorded histories used one year | Too weak: no step of time could reach either, so [that fix](../bugs/fixed/sql-writes/clock-step-expires-tombstones.md) had no random test | The simulator uses 2 hours, below its jumps of 5 hours and 3 weeks. With 1 s, it now checks each key that has no later deletion. The histories' checker uses 1 day again |
| 1c553edc replaced seeds by scenarios | Right, since a seed does not outlast a change of the code | [Below](#the-three-scenarios) for those that reproduced nothing |
| 8caab029 let the simulated operator run `trust-disk` in a further case | Right. The manual asks for it there, and the history is checked afterwards. The wait is [an open bug](../bugs/open/limits-of-disk-checks.md) with a strict expected failure | None |
| 8caab029 skipped the replacement of the timestamp tablet with wrong clocks | Too weak, and it hid a wrong answer | That bug's fix removed the skip. Seeds with replicated tables still omit the phase |
| 5e4b9b00 deleted the tests of write leases | Right: the leases are gone, and `test_partitioned_commit_order.py` tests the order. That one server can no longer write alone is a documented loss of availability. Only the names of the deleted tests were compared | None |
| cc0702b4 skipped the check of a new server ID for one parameter | Right. The masters need not know that ID, and the added check that it has no replicas is the promise | None |
| 43dfb43e gave a scan test one replica, and checked bytes on a full disk | Right. Both restore the test's precondition, and its assertions stay | None |
| d8948846 dropped the increment from `test_a_query_by_key_shows_the_commit_that_it_waited_for`, and reordered it | The order may change: the older write now gets 40001, which is allowed. The case need not have gone | Restored in the new order. It passes |
| 0e8ab67b and af3d07a1 expect 40001 where a commit succeeded | Right. The old commits were not serializable, and both outcomes have a test | None |
| 685ed0af deleted the test that a latest read does not wait | Right: it required the bug | None |
| 87cf1270, c6d8757e and 4896f140 run less under the sanitizers | Acceptable. The release build runs all of it, and `make sanitizer-test` has the model tests | None |
| 8640e5f3 no longer combined a small cache with tiny rowsets | It lost coverage. Undoing it failed: of six shards, one took 84 s and three were unfinished after 200 s, on a loaded machine. 80% of the time was still in cache sweeps | Ten short runs have the combination. The slow sweeps remain |
| 87a1df40 raised `wal_sender_timeout` from 3 to 5 s | Harmless: it delays the takeover, and bounds nothing | None |
| 416aab14, 9f92fe8e and bcb8da61 wait for a precondition | Right. No assertion changed | None |
| b51fcb74 accepted any `LIMIT_EXCEEDED` of a query with fault injection sites | Too weak | Only the spill quota, and only after a full disk |
| f9f2416f accepted a consumer's `ALREADY_EXISTS` and `NOT_FOUND` | Too weak: a lost consumer was silently created again | They need a repeated creation or a requested drop |
| d1b8a845 and 6a12b926 changed `ImpairmentTest` | Its window is restored, and it has 13 impairments instead of 5. Its larger cluster still has 6 servers instead of 9, and [one other seed](../design/fetch-latency.md) missed its ratio | None. Nine servers were not tried |
| 6a12b926 removed checks of leaderships and of a slow leader | Restored since. The case with 100 ms between pauses remains, and checks that no peer takes a leadership | None |
| bb74c16a, 925f4dfa and cdadeb34 excused failures | All were removed with their fixes | None |

### The three scenarios

Each fix was removed from today's code, and the scenarios were run.

| Seed | Result |
|---|---|
| 102009389, a snapshot rejected as too far in the future | Covered. Without the server's fetch, `a_server_whose_clock_is_far_behind_accepts_an_issued_snapshot` fails. Without the client's retry too, so does the scenario for this seed |
| 1000000620, a retry with another server's time | Its scenario still passes without the fix. By reading, the bug cannot occur now: a sole voter fetches from the timestamp tablet before each write, so it is never days behind another server |
| 106004938, a contended commit that times out | `commits_of_the_same_rows_time_out_behind_a_lossy_link` is a new expected failure. 73 of its 100 commits time out |

## The simulator's exemptions

| Before | Now |
|---|---|
| Any timeout after the first failure, or in a seed with fault injection sites or single voters | Until 8 s after the last fault has ended, or after data was destroyed. In 600 seeds, the latest came after 4.9 s |
| Any `SNAPSHOT_TOO_OLD` of an ordinary operation in a seed with faults | The next latest snapshot must be over a history window later, also with wrong clocks |
| Any rejected snapshot or lease in a seed with a truncation | Only one of that table, below the truncation |
| A seed that did not converge had no check of its ledgers, and with a truncation none at all | Both are checked. If no master reports the truncation's timestamp, the failure says so |

Four of about 1,400 seeds then failed, all with timeouts. The checks of snapshots, tombstones, consumers and spills failed in none of 2,000.

| Seeds | Open bug | The exemption that remains |
|---|---|---|
| 1490000022 | [Contended commits](../bugs/open/hot-rows-time-out-with-many-sessions.md) | That error with a timeout of 2 s, in seeds with fault injection sites or single voters |
| 490001487 | [A write during repeated splits](../bugs/open/write-times-out-during-repeated-splits.md) | A timeout of 2 s with messages of up to 20 ms, in the same seeds |
| 490001698, and by its symptom 490002249 | [Replicas reopen late](../bugs/fixed/replication/replicas-reopen-late-after-disk-failures.md), which is new | None since its fix. It was 40 s instead of 8, once a disk had hung or failed |

Three more met the servers that the final phases stop, which the check had not counted as faults.

Each exemption is a part of the former exemption. Without them, any change would have an even chance of failing one of the fixed seeds. Delete each with its bug.

Still too wide: a timeout is accepted during any fault, even one of a single server, and a commit's `OUTCOME_UNKNOWN` in any seed with faults.

## Expected failures

Thirteen were allowed to pass.

| Tests | Now |
|---|---|
| Four on disk checks, two on full disks, and the moved tablet | Strict. They have no race. Two got longer timeouts, so that load cannot hide their bugs |
| `setval` beside `ALTER TABLE` | Strict. An advisory lock replaces its sleeps |
| The largest rows | Strict. It repeats its writes up to ten times |
| Prepared work, and the starved server | Strict scenarios in virtual time. The first had only two servers, so the loss of the timestamp tablet's majority alone could make it fail |
| Packet loss in a large commit | Fixed |
| [A drop on a full disk](../bugs/open/drop-waits-for-disk-space.md) | Strict, as a scenario in virtual time. The former test no longer showed the bug |

## Since 0.5.0

Every deleted or modified line of a test up to 9c370e3a was read.

| Change | Verdict |
|---|---|
| `test_paused_former_consumer_cannot_commit_its_batch` stopped requiring a commit without the masters | The old test was right about availability. 18ae209c has restored it |
| `test_one_cell_does_not_decide_the_date_order` has 15 days instead of 13 | Right. The old file equals one with a typing error, and now gets a message that names the option |
| `test_copies_of_a_subquery_choose_the_same_row_among_ties` no longer requires a distributed plan | Right: that plan was the bug. The comparison with PostgreSQL stays |
| `test_access_begins_with_its_grant` expects 42501 in two cases | Right. The old result was the leak, and every case also has a successful read again |
| The console's test expects masked literals | Right. It still has markup, in an identifier |
| `test_commit_without_a_majority_times_out` kills the servers after its statements | Right for `COMMIT`, with the same limits. It no longer covers a `TRUNCATE` without a majority |
| Two cases of `TRUNCATE` left `test_ddl_ignores_writes_that_it_has_not_excluded` | Right: they required the loss of an acknowledged write. Their replacement accepts an unknown outcome of a native write without any fault, which is too weak |
| The slow commit with gaps in its pings has half the rows and four times the timeout | Acceptable. It is now a normal test, and failed on 0.5.0 in the one run made |
| `SplitSurvivorTest` waits 2 s instead of 200 ms for its split | Acceptable: it is a precondition, and no assertion changed |
| The expected failure of the DDL log measures a backup's size instead of its failure | Right, since such a backup now succeeds |
| The others | They add cases, rename a table or order rows |

## From 9c370e3a to 6edab513

Every deleted or modified line of a test was read. Of the deleted expected failures, most were only matched with a normal test of the same case.

| Change | Verdict | Action |
|---|---|---|
| 75625909 expects 40001 from a drop after a write, where `test_swap_excludes_writers_from_its_first_rename` expected a commit | The old test was right for the old rule. The new rule is documented, and its cost recorded. Both parameters then expected an error, so an unconditional one passed | Each case also runs without the write, and commits. Renames without the drop commit after the write |
| 75625909 gave `hold_truncation` a row, and compared only the written one | The old test was right. The empty table was lost, and a truncation without effect passed | Both tables are covered, and all rows compared. That passes |
| 9084bf63 replaced the restarted producer of `are_given_up_only_by_a_recovery` by a running one, and a1931035 added a restarted one | The old check was right, and 9084bf63 lost it. a1931035 only adds lines. Its producer has no records, like the former one, and sends one sequence instead of all | None |
| c981bfad accepts 40003 beside a stopped backend | The old test was wrong: it also required the replay, an [open limit](../bugs/open/limits-of-table-locks.md) with its own test. But nothing checked that the drop was logged | The table must be gone |
| 279652b1 changed the timing of `test_delayed_commands.py` | Right, but it found its bug in 2 of 5 runs, and ignored failed writes | The proxy forces the order: 5 of 5 |
| fdb5e404 rewrote the expected failures of table locks | Stricter, but four could pass under load, which fails the suite | Locks or a wait force three. The fourth is repeated after an eviction. Three tests also repeat up to five times, since no test can prevent the lapse of a reservation |
| fbb2a904 changed the truncation on a full disk, and removed the acceptance of `UNKNOWN` | Stricter. The old case remains | None |
| 52c0f3eb repeats a poll once after `NOT_FOUND` | Right: a swap may come between the opening and the scan | None |
| 56886455 changed `UnstartedRangeTest` | Its first parameter is the old test | None |
| 6c9504df changed the test of enum labels without the masters | The old case and assertion remain | None |
| 1e3a721f expects no dropped role in an old DDL log | Right: the old result was the bug | None |
| 42a340bf made expected failures strict | Right. It lengthened timeouts that could only hide a bug | None |
| 42a340bf and a00b6c62 moved the starved server to a scenario, and bound its maximum instead of its p99 | Right: the former test bounded each write | None |
| ca9a3325, 5ae88bb0, c4694a89 and a00b6c62 changed the simulator's checks | No exemption is wider than at 9c370e3a, with one exception: a timeout is accepted once the final phases have stopped servers, which is right | None |
| 13ae6d9e, 47204725, 56886455, 58edad2a, 6826927e, c2e66cae, c4694a89, fa2ea4d4 and fbb2a904 deleted expected failures | Each has a normal test. The resend after given-up records now has only a scenario, and no test on real processes | None |
| The others | They add cases or parameters | None |

Still weak: `test_write_that_stops_waiting_has_no_effect` passes if the write does not wait at all. `test_backup_completes_beside_frequent_truncations` is an expected failure that may pass.

## After 6edab513

A helper who wrote none of these changes read them, and ran the tests of the first four on a loaded machine.

| Change | Verdict |
|---|---|
| 45a8fd32 extends three tests of table locks | Stricter. Every former case and assertion remains or is implied, and all rows are compared. `hold_truncation` still accepts 40001 |
| 96fdced4 forces the schedules of four expected failures | Right: the old ones could pass under load. Each still requires the same outcome. The write's commit timeout grew from 6 s to 10 s, but the reload now lasts up to 30 s instead of 10 s. Each failed as expected in one run |
| 1157f32e forces the order in `test_delayed_commands.py` | Stricter: both writes must succeed, and the table must be empty. Without the server's check it failed in 3 of 3 runs. Its proxy matches the wire format, so a change of that causes a timeout, not a false pass |
| 8d9f7f25 replaces the expected failure of a drop on a full disk by a scenario | Right: the old one could not fail the suite, and no longer showed its bug. The new one is strict and has a control. No test on real processes shows that bug now |
| 57366458 inserts a quarter of the unordered keys under a sanitizer | Acceptable. It injects no fault, and the release build keeps all rows and assertions. Whether a quarter still needs several passes of the dry run under a sanitizer was not checked |

That helper then gave JSON objects as keys to `test_replayed_tombstone_and_upsert_keep_the_row` and to the expected failure of a late copy, because [only those now count](../bugs/fixed/ingest/one-tombstone-restores-all-deleted-rows.md).
The replay with text keys became a strict expected failure. A second reader found the old test right for its input, and that input still checked by the expected failure.

The test of 1157f32e then failed once under load. Its proxy released the drains with the creation, so the write could find its tablet closed, and time out at the new one, whose creation the proxy withheld.
A first guess, that the write only preceded the creation, did not reproduce it. The proxy now discards those drains. An independent check found the old test wrong, and the new one as strict: it fails in 3 of 3 runs without the server's check.

## Untraced seeds

| Seeds | Result |
|---|---|
| 340411779, 340411965, 340420116, 340420785 and 340421854 | Their commit was never recorded. All pass at ecfacb85, where seed 340411219 of the same range still fails as recorded. So they failed on another build, and remain unexplained |
| 720002442 | [Traced and fixed](../bugs/fixed/replication/disk-check-waits-after-wiped-voter.md) before 0.5.0. Only an earlier report lacked the cause |
| The timeouts and unknown resends from 106,000,000, 370,000,000 and 818,000,000, and 73037897 | Not traced: their commits were not built |
