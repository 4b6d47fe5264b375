# Checks of 0.4.0

## The scripts of the known bugs

At 12932c9, all 209 scripts passed. At 0a47fb0, 208 did: [a fix](../bugs/fixed/timestamps/server-timestamp-is-refused-as-future.md) kept `future_reads_advance_cluster_time`
from finishing. That script passes at 53a22aa, which undoes it. The others were not repeated after 0a47fb0.

At 0a8c19d, all 209 scripts passed. At the earlier c7e667a, on a busy machine, these nine did not:

| Scripts | Result |
|---|---|
| `added_default_exceeds_row_limit`, `bulk_insert_of_random_keys_blocks_table`, `grown_blocks_exceed_memory_limit`, `producer_records_exceed_memory_limit`, `slow_dry_run_never_commits`, `wide_tablets_exceed_memory_limit` | Open |
| `gateway_without_tablets_admits_dropped_role`, `sequence_restart_repeats_values` | They end in an error. Their journal files say why, and name their replacements |
| `oversized_ddl_entry_stops_gateways` | The gateway restarted, but adding 5,000 wide tablets gave 40003, and the table was not ready 10 s later. It had passed just after its fix. Not traced |

## The simulator

At c7e667a, 2 of 20,000 seeds from 82,000,000 failed. Neither reports a lost write or a wrong read.

| Seed | Failure |
|---|---|
| 82011460 | After power losses and corruption, four tablets stayed without a leader, and their replicas kept waiting for a disk check. [Since fixed](../bugs/fixed/operations/trust-disk-needs-direct-link.md) |
| 82013819 | With clock jumps, a producer's retry had an unknown outcome. [Since fixed](../bugs/fixed/producers/resend-expires-by-step-of-time.md) |

At dde9854, 7 of 20,000 seeds from 83,000,000 failed. A later run found 84000730.

| Seed | Failure |
|---|---|
| 83000007, 83002841, 83006747, 83010097 | One after a clock jump, and three crashes. Fixed, and part of the tests |
| 83010840 | [A deposed master aborted](../bugs/fixed/replication/deposed-master-aborts-after-truncate.md). Fixed |
| 83018271 | [A truncated table stayed unavailable](../bugs/fixed/table-changes/truncate-waits-for-uncreated-tablet.md). Fixed |
| 84000730 | [Two writes committed out of order](../bugs/fixed/timestamps/stopped-relay-loses-commit-order.md). Fixed |
| 83009043 | With file errors on every server and a `TRUNCATE`, a producer's resend had an unknown outcome. [Since fixed](../bugs/fixed/producers/file-errors-lose-removed-records.md). It fails at efa2830; later commits change the seed's schedule |

At 7bb454c, none of 20,000 seeds from 86,000,000 failed.

Runs of about 60,000 seeds between baacf55 and 9069ced found [a missed range](../bugs/fixed/table-changes/dropped-range-hides-new-range.md) and
[an unknown resend](../bugs/fixed/producers/undrained-tablet-makes-resend-unknown.md), which are fixed, and the open seeds 102009389 and 104030295.

At 4a4eecc, 10 of 100,000 seeds from 106,000,000 failed. A failed seed stops there, so its history may be unchecked.

| Seeds | Failure |
|---|---|
| 106004460 | [A tablet kept waiting for its disk check](../bugs/fixed/replication/power-loss-in-move-blocks-disk-check.md) |
| 106029407, 106045509, 106051449, 106065021, 106084107, 106093160 | [A resend had an unknown outcome](../bugs/fixed/producers/election-in-truncate-makes-resend-unknown.md) |
| 106004938, 106073884, 106094035 | A contended commit timed out. Not traced; [the longer retry delays](../bugs/open/hot-rows-time-out-with-many-sessions.md) may have caused it |

## Recorded histories

An independent check ran 13 histories at dde9854 (seeds 9301 to 9313), with about 890,000 operations and 156 faults: kills,
power loss, partitions, packet loss, clock skew, and full, wiped, corrupt and restored disks. It found no lost write and no wrong answer.

- Seed 9307 [crashed a master](../bugs/fixed/replication/deposed-master-aborts-after-truncate.md). It skipped the final reads, as did 9303 and 9306 after faults of the harness.
- An autocommit `UPDATE t SET v = s.v + 1 FROM t s` lost concurrent updates. So it does in PostgreSQL, so the check was withdrawn.
- In 9304, resends after a removal on a full disk had an unknown outcome.
- In 9310, the first `trust-disk --accept-data-loss` took effect but exited with 1. [One cause is fixed](../bugs/fixed/operations/trust-disk-fails-after-taking-effect.md).

At 76cc836, nine histories (seeds 9402 to 9410) with 627,103 operations and 131 faults had no violation. Seed 9401 restored an old
image of one of two replicas, which loses the majority, and skipped its final reads. At 4808d0c, twelve (14401 to 14410, 14412 and
14420) with 696,215 operations and 216 faults had none, and all did their final reads. Both sets had 1, 2, 3 and 5 replicas. They do
not cover import, export, backups, upgrades or credentials. Reading the code found bugs at both commits that no history showed.
At 173a208, the same checker found no violation in seeds 14501 and 14502, with 168,920 operations and 43 faults.

Six histories at 0a47fb0 (5502, 5503, 5505, 5511 to 5513) and two at 4a4eecc (5531, 5533) had 901,069 operations and 182 faults. In 5511, a resend had an
unknown outcome after sole replicas restarted on full disks. There was no other violation. The checker of 0.3.0 expected a resend after `TRUNCATE` to
apply again. Two independent checks corrected that, and it then detected all 48 of its mutations.

## Sanitizers

At 76cc836, the C++ tests gave no report under ASan, UBSan and TSan. `gives_the_same_aggregates_with_a_scan_cache` reached its
limit of 900 s in both builds, at the lowest priority on a machine with a load of 70 to 100.

At 17531cd, the 785 unit tests passed under TSan.

At 5717ccb, the C++ tests passed under ASan and UBSan, and the SQL tests gave no report. Eleven SQL tests failed: nine because they
measure the resident size or preload a library, and two that showed [a gap in a fixture](../bugs/fixed/ddl/proxied-gateway-bypasses-its-proxy.md) and
[an eviction](../bugs/fixed/queries/large-definitions-evict-slow-gateway.md). A test is now skipped under ASan when it first reads the resident size.

At 788a083, `make sanitizer-test` gave no report, and only `test_split_does_not_wait_for_the_rate_limit` failed, as at 173a208. It limits flushes
to 20 KiB/s and relies on there being none. Under ASan, its server's resident size grows from 171 to 476 MiB with a limit of 256 MiB, so the server
shrinks its buffers, flushes, and throttles the writer as documented. The test is now skipped under sanitizers.

At 92744a9, the aggregate model test reached its 900 s under TSan on a busy machine, and was then split by seed. At 3a58844, six other tests reached that
limit at a load of about 120. Repeated at a lower load, all six passed within 310 s. The 1,755 SQL tests then passed under ASan. No run gave a sanitizer report,
but none of `make sanitizer-test` passed as a whole.

## Runs of earlier versions

On separate machines, commit af9255b had no violation in 280 s, and `nyala check` passed afterwards. Two recorders ran with
`--transactions`, one also with `--ddl-transactions --history-window 10`. There were 5 tablet servers and 3 masters on 5 virtual
machines, 2 gateways on 2 more, and the clients on another.

| Faults | Checked |
|---|---|
| Power loss of one machine, of all servers, and of all servers and gateways; wiped and restored disks of masters and tablet servers, also with only a lagging peer; partitions, also one-way and of a gateway from the masters or from all servers; paused gateways; a slow server with packet loss; clocks wrong by hours | 19,647 transactions, of which 14,572 were acknowledged; 671 DDL transactions and 11,582 probes; 39,705 writes and 34,139 reads of the main table |

These runs of commit a9f9742, before atomic commits, found no violation, and `nyala check` passed after each one on real
processes.

| Run | Faults | Checked |
|---|---|---|
| Simulator | All of its faults | 100,000 seeds from 5,000,000 |
| 5 of `history stress`, 8 minutes each | Those above, in random order | 302,515 writes, and the reads among them |
| Separate machines, 256 MiB per server, 340 s | Power loss of one machine and of all; partitions, also one-way and without a majority; wiped and restored disks of a master and of a tablet server; all disks full | 39,842 writes and 38,049 reads; 228 answers and 1.2 million rows of a concurrent `nyala bench` |
| Separate machines, 96 MiB per server, 340 s | Power loss of one machine and of all; partitions; packet loss; clocks wrong by hours, also across power loss; a replaced machine | 73,544 writes and 61,294 reads |

The last two had 5 tablet servers and 3 masters on 5 virtual machines, and 2 more with a gateway and clients. Both used
`--change-catalog --history-window 10`, and also killed, paused and restarted servers at random. Their power loss drops
unsynced writes but keeps `O_DIRECT` ones, so only the simulator and `wal_test` tear the WAL.
