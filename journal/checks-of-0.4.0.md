# Checks of 0.4.0

## The scripts of the known bugs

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
| 82011460 | After power losses and corruption, four tablets stayed without a leader, and their replicas kept waiting for a disk check. [Since fixed](bug-trust-disk-needs-direct-link.md) |
| 82013819 | With clock jumps, a producer's retry had an unknown outcome. [Since fixed](bug-resend-expires-by-step-of-time.md) |

At dde9854, 7 of 20,000 seeds from 83,000,000 failed. A later run found 84000730.

| Seed | Failure |
|---|---|
| 83000007, 83002841, 83006747, 83010097 | One after a clock jump, and three crashes. Fixed, and part of the tests |
| 83010840 | [A deposed master aborted](bug-deposed-master-aborts-after-truncate.md). Fixed |
| 83018271 | [A truncated table stayed unavailable](bug-truncate-waits-for-uncreated-tablet.md). Fixed |
| 84000730 | [Two writes committed out of order](bug-stopped-relay-loses-commit-order.md). Fixed |
| 83009043 | With file errors on every server and a `TRUNCATE`, a producer's resend had an unknown outcome. [Since fixed](bug-file-errors-lose-removed-records.md). It fails at efa2830; later commits change the seed's schedule |

At 7bb454c, none of 20,000 seeds from 86,000,000 failed.

## Recorded histories

An independent check ran 13 histories at dde9854 (seeds 9301 to 9313), with about 890,000 operations and 156 faults: kills,
power loss, partitions, packet loss, clock skew, and full, wiped, corrupt and restored disks. It found no lost write and no wrong answer.

- Seed 9307 [crashed a master](bug-deposed-master-aborts-after-truncate.md). It skipped the final reads, as did 9303 and 9306 after faults of the harness.
- An autocommit `UPDATE t SET v = s.v + 1 FROM t s` lost concurrent updates. So it does in PostgreSQL, so the check was withdrawn.
- In 9304, resends after a removal on a full disk had an unknown outcome.
- In 9310, the first `trust-disk --accept-data-loss` took effect but exited with 1. [One cause is fixed](bug-trust-disk-fails-after-taking-effect.md).

At 76cc836, nine histories (seeds 9402 to 9410) with 627,103 operations and 131 faults had no violation. Seed 9401 restored an old
image of one of two replicas, which loses the majority, and skipped its final reads. At 4808d0c, twelve (14401 to 14410, 14412 and
14420) with 696,215 operations and 216 faults had none, and all did their final reads. Both sets had 1, 2, 3 and 5 replicas. They do
not cover import, export, backups, upgrades or credentials. Reading the code found bugs at both commits that no history showed.
At 173a208, the same checker found no violation in seeds 14501 and 14502, with 168,920 operations and 43 faults.

## Sanitizers

At 76cc836, the C++ tests gave no report under ASan, UBSan and TSan. `gives_the_same_aggregates_with_a_scan_cache` reached its
limit of 900 s in both builds, at the lowest priority on a machine with a load of 70 to 100.

At 17531cd, the 785 unit tests passed under TSan.

At 5717ccb, the C++ tests passed under ASan and UBSan, and the SQL tests gave no report. Eleven SQL tests failed: nine because they
measure the resident size or preload a library, and two that showed [a gap in a fixture](bug-proxied-gateway-bypasses-its-proxy.md) and
[an eviction](bug-large-definitions-evict-slow-gateway.md). A test is now skipped under ASan when it first reads the resident size.

At 788a083, `make sanitizer-test` gave no report, and only `test_split_does_not_wait_for_the_rate_limit` failed, as at 173a208. It limits flushes
to 20 KiB/s and relies on there being none. Under ASan, its server's resident size grows from 171 to 476 MiB with a limit of 256 MiB, so the server
shrinks its buffers, flushes, and throttles the writer as documented. The test is now skipped under sanitizers.
