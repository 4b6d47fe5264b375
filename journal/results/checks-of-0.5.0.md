# Checks of 0.5.0

Each history has 46 SQL and Python clients, 3 masters and 2 gateways under random faults, on one loaded machine with 32 cores.
The black-box checker of 0.4.0 needed no change. Loop disks discard unsynced writes at a reboot.

| Seed | Commit | Duration | Tablet servers | Clock skew | Loop disks | Faults | Operations | Violations |
|---|---|---|---|---|---|---|---|---|
| 50501 | 447c5354 | 170 s | 5 | 0.4 s | Yes | 20 | 55,632 | 0 |
| 50502 | 447c5354 | 170 s | 4 | 0.03 s | No | 18 | 68,165 | 0 |

They do not cover clock rates, full disks, `nyala recover`, backups, upgrades or the SQL features that 0.5.0 adds.

## Simulator

Of 2,000 seeds from 505,000,000 at 447c5354, seed 505001019 did not converge. After moves of timestamp voters and wiped disks,
the timestamp tablet had two voters, and one of them had lost its disk.
