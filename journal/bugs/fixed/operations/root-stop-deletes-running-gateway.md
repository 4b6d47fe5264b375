# `sudo nyala gateway stop` deleted the files of a running gateway

**Found by.** The independent review of the code.

**How it showed.** The command exited with 0 and deleted `data`, while the gateway of an ordinary user kept running.

**Cause.** `find_gateway_processes` looked only at processes of the user that the caller would start a gateway as, and
no process was taken to mean that it had stopped.

**Fix.** It looks at the processes of the owner of `data`. A gateway that it cannot see, in another container or after
its directory was moved, holds a lock on `data`, and the command then fails.

**Cost.** None.

**Test.** `tests/process/cluster/test_gateway_directory.py`.
