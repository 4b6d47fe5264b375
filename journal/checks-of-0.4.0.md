# Checks of 0.4.0

## The scripts of the known bugs

At c7e667a, on a busy machine, 200 of the 209 scripts passed.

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

## Sanitizers

At 5717ccb, the C++ tests passed under ASan and UBSan, and the SQL tests gave no report. Eleven SQL tests failed: nine because they
measure the resident size or preload a library, and two that showed [a gap in a fixture](bug-proxied-gateway-bypasses-its-proxy.md) and
[an eviction](bug-large-definitions-evict-slow-gateway.md). A test is now skipped under ASan when it first reads the resident size. TSan was not run.
