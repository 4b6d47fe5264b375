# Tablets stay without a leader after a power loss and a wiped voter

**Found by.** The simulator, in seed 344000438 of a development version near 9ffa664d.

**Symptom.** One server lost power, and another voter of its tablets was wiped twice. Four tablets had no leader two minutes after the faults.

**Cause.** The rebooted replicas wait for their [disk check](limits-of-disk-checks.md), which `nyala trust-disk` ends. The simulator did not run that step.
Not verified: the server also had an unverified replica whose membership had changed meanwhile. If that one waits for no server that is down,
`awaits_only_down_servers` is false for the whole server, and the simulator skips it.

**Test.** None.

Seed 720002442 at 08c2f16c failed in the same way, and passes if the simulator is forced to run that step.
