# Gateways with one address counted as one

**Found by.** Reading the code. It was a known issue of 0.5.0.

**Symptom.** With gateways at 127.0.0.1:5432 on several machines, the status listed one, and showed no problem if another was down. An upgrade could be finalized while one of them ran an older release.

**Cause.** The masters kept one report per address.

**Fix.** They keep one per address and process. A process is omitted once another has started at its address after its last report, so a restart still replaces it at once.

Host names were no option: containers change theirs, and gateways of 0.5.0 do not send them.

**Cost.** When a gateway starts, another at its address is omitted until its next report, for up to a second.

**Test.** `gateways_with_one_address_are_listed_separately` in `tests/scenario/master/status_test.cc`, and `tests/scenario/client/rolling_upgrade_test.cc`.
