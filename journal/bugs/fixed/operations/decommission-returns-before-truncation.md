# Decommissioning returned while a truncation needed the server

**Found by.** The second independent check of the operator's tools.

**Symptom.** `nyala server decommission` said that a server could be stopped. After its stop, a running `TRUNCATE` or `DROP TABLE` gave 40003, and the truncated table stayed unavailable.

**Cause.** The command waited for the server's replica count, which omits dropped tablets. Their deletion needs a majority of their voters, and they are never moved.

**Fix.** The count of the command's second wait includes the server's dropped tablets and planned successors. It counts a tablet until its record is gone, because a new leading master needs the server's report again.

**Cost.** The command also waits for a drop that waits for other servers.

**Test.** `tests/scenario/master/decommissioned_drop_test.cc`.
