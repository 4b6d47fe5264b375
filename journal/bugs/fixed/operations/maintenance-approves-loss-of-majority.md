# `nyala server maintenance` approved stops that cost a majority

**Found by.** The independent check of the operator's tools.

**Symptom.** It printed "can be stopped" for a second server before the first had stopped, and for a server of a table with two replicas.

**Cause.** It checked only the present health.

**Fix.** The approval is a catalog entry, which is refused while a tablet has no majority without the approved servers. The command
then waits. An approval ends with the server's restart or activation. Counting all servers in maintenance instead would make two
concurrent commands wait for each other. For a table with one or two replicas the command fails at once; `--no-wait` still sets the mode.

**Cost.** None.

**Test.** `test_maintenance_approves_no_loss_of_a_majority` in `tests/process/cluster/test_stopped_processes.py`.
