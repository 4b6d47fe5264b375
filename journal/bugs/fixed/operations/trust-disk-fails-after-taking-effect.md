# `trust-disk` exited with 1 after it had taken effect

**Found by.** The independent check of recorded histories, in seed 9310. That run was not traced; this is a sequence with its symptom.

**How it showed.** After a power loss, a tablet server and a master had new disks. The command printed that two masters now vote, and
failed 15 s later because they had no leader. A second run succeeded.

**Cause.** A master waits twice: for the tablet servers, and then as a replica for the other voters. The request reached the second wait
only if a master had not accepted the claim. A master with a new disk accepts it, although its former identity is down.

**Fix.** The request also reaches a replica that waits for a voter that is down. The command's 5 s for the tablet servers' reports now
start after the masters' election, which used most of them.

**Cost.** None.

**Test.** `tests/process/cluster/test_trust_disk.py`.
