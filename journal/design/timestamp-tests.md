# Testing the timestamp protocol

**Problem.** The write leases passed the simulator, yet reversed commits on real machines whenever NTP slewed a clock. Every simulated clock had the
same rate, and the clients left milliseconds between one acknowledgement and the next write.

## Regression seeds became scenarios

A seed's events change with the code. With their fixes removed from 0.4.0's successor, the three seeds that were tried (83000007, 83002841 and 83010840) all passed.
The scenarios that replace them fail. One for seed 1000000620 does not, and none was found that reproduces 102009389 or 106004938. Those three test only the promise. [A later review](../results/review-of-fault-tests.md) examined each.

## Clock rates and suspension

Each machine's monotonic and wall clocks now have rates, which timers follow. Independent clients run chains of operations 1 µs apart.
Each cell is the number of 100 seeds in which the write leases reversed two commits.

| Only fault | Replicated tables | Sole voters |
|---|---|---|
| Pause | 0 | 0 |
| Drift, from 500 ppm to 80% | 19 | 19 |
| Suspension | 27 | 19 |

**Wrong guess.** Slewed clocks were expected to fail `tests/history` on 0.4.0 too. They did not, with 6 or 10 servers, nor with one replica. Probably its clients, which each
use every server, carried the time between them. Two clients with one server each did show reversals with the same preloaded clock.

## Removing each rule

Each rule was removed alone, from the protocol as it was first committed. The 250 seeds of `make test` then ran until the first failure. A *new* scenario was written because
no scenario that was run failed; those are in `timestamp_voter_test.cc` and `fenced_request_test.cc` in `tests/scenario/master`.

| Removed rule | First failed seed | Test that fails |
|---|---|---|
| A fetch needs a majority | 5 | `writes_stay_ordered_while_the_relays_of_a_broken_link_restart` |
| Its result is above a majority's previous clocks | 5 | The same |
| A majority has reached its result | 10 | New: `a_majority_reaches_a_result_that_only_one_voter_had` |
| Each vote advances by a tick | 5 | Only seeds |
| A vote waits for the durable clock upper bound | None | New: `a_vote_waits_for_the_disk` |
| The votes name one configuration | None | New: `a_voter_that_has_missed_its_removal_completes_no_majority` |
| A first vote starts from the server's clock | None | New: `a_restarted_voter_continues_above_its_votes` |
| Raft frames carry the clock | 13 | Only seeds |
| An unverified voter abstains | None | New: `a_restored_voter_abstains_until_it_has_the_clocks_of_all_others` |
| So does one that lacks acknowledged entries | None | `a_voter_abstains_below_its_min_candidate_entry_id` |
| A stale disk generation's vote is discarded | None | New: `a_vote_from_before_the_restore_of_its_disk_does_not_count` |
| The disk check asks the fifth voter | None | `a_rebooted_server_of_five_waits_for_all_of_the_others` |
| The timestamp tablet elects without a fetch | 43 | `a_lease_survives_a_pause_of_its_leader` |
| A request shares only the next fetch | 106 | New: `a_write_does_not_share_a_fetch_that_has_its_votes` |
| A leader fetches before a write | 1 | `writes_stay_ordered_while_the_relays_of_a_broken_link_restart` |
| It stamps above the client's fetch | 1 | `a_lease_covers_it` |
| A scan uses its fetch | 1 | Only seeds |
| A commit is issued before its response | 107 | New: `a_write_above_the_fetch_of_its_client_is_issued_before_its_response` |
| A latest read's snapshot is issued before its response | None | **None** |
| A schema change fetches | None | **None** |
| A schema change is stamped at an issued timestamp | None | **None** |
| A chosen timestamp is issued before it is read | 5 | `a_write_follows_the_read_of_a_future_timestamp_on_another_server` |
| A leader stamps above what it has closed | 1 | Only seeds |
| A later leader exceeds the promises | None | `a_later_leader_stamps_above_a_timestamp_that_was_closed_by_a_promise` |
| A promise survives a restart | None | `a_promise_ends_at_the_clock_upper_bound_and_does_not_move_the_clock` |
| A latest read confirms its leader | 23 | `a_deposed_master_answers_no_read` |
| A latest read fetches | None | New: `a_latest_read_fetches_although_its_timestamp_is_issued` |
| Followers report a logged fence | None | New: `the_other_voters_report_a_fence_as_soon_as_they_have_logged_it` |
| A request forwards the fence epoch | Not run | New: `a_scan_forwards_the_fence_epoch_of_its_client` |
| A recovery waits for its fence | Not run | `a_recovery_waits_until_the_timestamp_tablet_has_the_fence` |
| So does the drop of a lost tablet | Not run | New: `a_truncation_replaces_no_tablet_before_the_fence_has_committed` |
| A new timestamp tablet waits for all clocks | Not run | `its_successor_waits_for_the_clock_of_every_server_that_is_not_lost` |
| It starts above them | Not run | New: `a_new_timestamp_tablet_starts_above_a_clock_that_only_the_catalog_has` |
| The replaced tablet's timestamps are rejected | Not run | New: `a_scan_does_not_use_a_snapshot_from_the_replaced_timestamp_tablet` |
| A sole voter fetches again before it acknowledges | Not run | New: `a_single_voter_acknowledges_no_write_after_its_copy_has_taken_over` |
| After a takeover it waits for the fence | Not run | `only_the_single_voters_of_a_rebooted_server_wait_for_the_masters` |
| The masters log their position | Not run | `a_reservation_is_not_acknowledged_without_a_tablet_server` |

The seeds were not run for the last nine, because the simulator then fenced no server. It still never loses a data tablet's majority, copies a server or restores most masters.

**The three that nothing detects.** The first is redundant: the read's own fetch has the server's clock as its minimum. No schedule was found in which a client
sees the other two missing, and eb6ce250 has since redesigned them, with `ddl_order_test.cc` as its test.

**What the seeds miss.** They found no rule about disks or configurations. Any working Raft link, relay or heartbeat carries a clock within 500 ms, and so repairs the
error. The scenarios therefore kill the masters and block every other link. Three of them at first passed without their rule. In two, another
fetch took the vote under test or brought the new route. In the third, a clock that was a day ahead probably made the stale snapshot too old, so the client took another.

## New seeds

About 9,000 seeds ran on the new protocol while it and the simulator changed. None lost a write or gave a wrong row.

| Seeds | Failure | Cause |
|---|---|---|
| 51, 125 and 7 more | A snapshot was out of order | A request for a table without ranges fetches nothing, and reports the time of the last range drop. That can be old, or not issued. No row is read, so the checker now skips these |
| 1000000213 | A resend had an unknown outcome | By its log, the only archive was on a server that was down while it was decommissioned. Producers do not wait for such a server |
| 220000144 | The timestamp tablet kept waiting for a destroyed voter | The simulated operator did not run `trust-disk`, because a dropped tablet on that server waited for no server, but for a timestamp |
| 1000000367 | Tablets stayed unavailable | The simulated recovery met a move, and so gave up a server |
| 1000000277 | A scan failed across the replacement of the timestamp tablet | As designed; the checker now expects it |
| 200000016 and 8 more | `SNAPSHOT_TOO_OLD` | The workload's future timestamps were in the past |
