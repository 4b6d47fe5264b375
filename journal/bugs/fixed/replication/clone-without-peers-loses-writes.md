# The copy of a running server without Raft peers took its identity

**Found by.** The independent check of the [fix for cloned directories](cloned-directory-evicts-running-server.md).

**Symptom.** A cluster of one server got a second from a copy of the first. The original acknowledged writes until its next
heartbeat, and then took a new identity, so they were lost.

**Cause.** A server without peers does not ask at its former address, because it may belong to a copy of the whole cluster. The
masters accepted its claim while they still heard the original.

**Fix.** The masters accept a claim from a new address only once the old one has been silent for the liveness timeout. Until then
they name that address, and the server presents its claim there. A copied cluster's masters never hear the original, so they do not
name it. Refusing the claim at the original's next heartbeat would have been simpler, but a delayed heartbeat would then end the
identity of a directory that had only moved.

That left the [copy of a silent server](copy-of-silent-server-takes-identity.md).

**Cost.** A server whose address has changed starts up to 3 s later.

**Test.** `the_copy_of_a_running_server_without_peers_joins_as_a_new_one` in `tests/scenario/master/disk_evidence_test.cc`.
