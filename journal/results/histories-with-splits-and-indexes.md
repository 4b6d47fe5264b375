# Histories with splits, indexes and several disks

A model that had not written these features extended the black-box checker of the [earlier checks](checks-of-0.5.0.md) to 54 clients. The machine had 32 cores and a load average of up to 150.

| Promise | Check |
|---|---|
| A split changes no answer and fails no request | SQL and native clients raise the tablet counts of 14 tables throughout. Some faults begin when a server creates a successor |
| A driver's batch, `MERGE` and a key update give PostgreSQL's row counts, atomically | Two writers compare each count with an SQLite model |
| A distributed query, an index lookup and a corrected cache entry give the snapshot's rows | Readers replay the writers' transactions up to their snapshot's version, and compare 27 forms of queries. Indexes are created and dropped, and tables rewritten |
| Data need not fit in the block cache | 250 MB of random rows, on servers with 256 MiB |
| The end of the shared client has no other effect than lost sessions | It is killed, restarted and paused |
| An absent, old, empty or failed disk loses nothing | Each, on servers with two replica disks, and power losses while replicas may be moving between them |

Loop disks discard unsynced writes at a reboot. Packet loss and slewed wall clocks are new faults too. The rates of monotonic clocks and full disks are not covered.

| Seed | Commit | Tablet servers | Variant | Faults | Operations | Violations |
|---|---|---|---|---|---|---|
| 60601 | ecfacb85 | 4 | The earlier checker; loop disks | 28 | 111,325 | 0 |
| 60602 | ecfacb85 | 4 | | 13 | 43,136 | 0 |
| 60603 | 8f30fd3e | 4 | Small cache; loop disks | 38 | 153,058 | 0 |
| 60604 | 8f30fd3e | 6 | | 41 | 172,816 | 0 |
| 60605 | 8f30fd3e | 5 | Splits at 8 MiB; loop disks | 28 | 104,505 | 0 |
| 60606 | c27efa90 | 4 | | 41 | 165,654 | 0 |
| 60607 | ba8ca42e | 4 | Small cache; loop disks | 30 | 118,990 | 0 |
| 60608 | ba8ca42e | 4 | Several loop disks | 21 | 29,735 | 0 |
| 60609 | ba8ca42e | 4 | Two servers under TSan, which reported nothing | 16 | 22,001 | 0 |
| 60610 | 1a52af36 | 4 | Several loop disks | 23 | 58,457 | 0 |
| 60621 | a6fc9195 | 4 | Small cache; loop disks | 34 | 61,647 | 0 |
| 60622 | a6fc9195 | 5 | Several loop disks; splits at 8 MiB | 33 | 54,077 | [One client hung](../bugs/open/error-at-sync-breaks-psycopg-pipeline.md) |
| 60623 | a6fc9195 | 7 | | 34 | 51,650 | 0 |

In seed 60623, a client's reads stalled for up to 32 s when a server was wiped 10 s after a reboot of all servers. The cause was not found. In the simulator, that schedule without a split delayed no request by over 90 ms, whichever of 7 servers was wiped.

`WipeAfterRebootTest` adds splits from 3 to 12 tablets, and 16 clients whose routes precede them. They read from leaders and followers, at the latest snapshot and at one before the splits.
It ran with 28 seeds and 10 times of the splits: before, during and after the power loss, and up to 600 ms before the wipe. No read failed or was wrong, and the slowest after the wipe took 1.4 s.
An earlier form without the old snapshot had at most 0.5 s in 210 schedules. So the stall is not reproduced and remains unexplained. The scenario has no gateway, shared client or other fault. The suite runs 14 of the schedules.

The control, `nyala trust-disk` on a restored image, at first lost nothing. With 8 s more before the last server returned, the checker reported the lost writes.

| Further check | Commit | Result |
|---|---|---|
| 15,201 statements on indexed columns of 27 types, against temporary tables | 8f30fd3e | Equal, apart from three errors of skipped rows |
| 24,300 random aggregates between small writes, with and without the scan cache | c27efa90 | Equal |
| 148 transactions, most with DDL, while their tables split | c27efa90 | No error or wrong count |
| The disks of all servers absent, empty or renamed for over 30 s, with one and three replicas | ba8ca42e | All rows returned with the disks |
| 44 blind writes with repeated keys, against temporary tables | acc2b7ae | Equal |
