# A majority of the timestamp voters keeps serving after it was declared lost

**Symptom.** After `nyala recover --accept-data-loss` on three servers, the two lost ones start without a reboot while the masters and the survivor
are down. They issue timestamps, elect a leader, and a client with old routes misses a later row.

**What stops them.** Any contact with a master or with a surviving voter, which has the [fence record](../../design/fence-record.md). Servers without a majority of the timestamp voters
need no such contact, because they get no timestamp. `nyala recover` fails if it reaches a server that it would give up.

**Why nothing else can.** The voters and a tablet are on A, B and C, and a client has their routes. From time t, A, B and the client exchange no message with anyone else.

1. The masters and C crashed at t. A and B must serve, and even restart, for as long as that lasts.
2. The masters and C run behind a partition, and the operator recovers on C. A and B must not serve once that has finished.

A, B and the client have the same state, clocks and messages in both, so they act alike. For the masters and C, the second history equals one in which
A and B were destroyed at t, where the recovery has to finish. Only the operator can know the difference, and states it with the flag.

**Test.** The expected failure `test_abandoned_servers_do_not_serve_without_the_masters_and_the_survivor` in `tests/known_bugs/test_limits_of_disk_checks.py`.
