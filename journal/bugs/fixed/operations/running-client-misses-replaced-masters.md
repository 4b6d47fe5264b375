# A running client did not find new masters

**Found by.** The independent check of the operator's tools.

**Symptom.** After its masters had been replaced, a native client could not open a table, and its writes timed out after the next `TRUNCATE`.

**Cause.** A client learned addresses only from a master that answered it.

**Fix.** Whenever all known masters have failed a call, the client asks one of its tablet servers for theirs. A client that has opened no table knows none.

**Cost.** A new RPC method, from cluster version 6.

**Test.** `test_a_running_client_finds_the_successor_of_a_single_master`.
