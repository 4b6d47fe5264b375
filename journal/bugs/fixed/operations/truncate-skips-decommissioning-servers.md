# `TRUNCATE` skipped servers that were being decommissioned

**Found by:** the independent check of consensus.

**Symptom:** With the servers of a tablet being decommissioned and cut off from the masters, `TRUNCATE` succeeded. A client
went on reading the old rows, and its later writes were deleted.

**Cause:** One command serves a planned move and a lost server, and the masters took any silent server in that mode for lost.

**Fix:** A truncation or range drop skips only a server that was replaced, or that `nyala recover --accept-data-loss` has
given up. That command now also gives up the decommissioned servers for which a removed tablet waits.

The manual has the operator decommission lost servers and drop their tables, and that must keep working. So the command now
calls the server itself. Only if it gets no answer does it declare the server lost, the next heartbeat undoes that, and it
counts only for `DROP TABLE`. An operator who decommissions a running majority that neither the masters nor the command can
reach, and drops its table, can still have writes to the dropped table acknowledged.

**Cost:** One more command after a truncation that met lost servers. Decommissioning a silent server takes 3 s longer. A
server that was decommissioned as lost before the upgrade needs the command again.

**Test:** `tests/scenario/master/ddl_enforcement_test.cc`, and the last phase of the simulator.
