# A former address of a master stopped a starting server

**Found by.** Three tests of stored data, which failed while another cluster had a port that their fixture names.

**How it showed.** A tablet server exited with "the peer is not a server of the cluster that issued these credentials".

**Cause.** Since [servers learn the masters' addresses](gateway-sessions-miss-new-masters.md), they also call
addresses that are not in `--masters`. A refusal from any of them ended the call, and the registration treats it as
final.

**Fix.** A refusal from a learned address counts as an unreachable master.

**Cost.** A client whose role a replaced master refuses learns so only at its timeout, until its addresses are updated.

**Test.** `skips_a_learned_address_that_rejects_its_credentials` in `src/protocol/master_client_test.cc`.
