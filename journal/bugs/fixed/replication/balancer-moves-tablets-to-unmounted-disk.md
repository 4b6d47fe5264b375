# The balancer moved tablets to empty mount points

**Found by.** The independent check of the core.

**Symptom.** Servers ran for 20 s without their disks. Once those were mounted, tablets of other servers had lost their majority.

**Cause.** The new identities received replicas at once, although other tablets waited for the disks whose return would hide them.

**Fix.** While a tablet needs a replaced server for its majority, the server at that address is the last choice for new tablets
and repairs, and nothing is balanced. Excluding it altogether would keep a small cluster from repairing its other tables. If no
tablet waits, an empty mount point cannot be told from a new disk.

**Cost.** Balancing is suspended until those disks return, or their tablets are recovered or dropped.

**Test.** `no_tablet_moves_to_empty_mount_points_while_others_wait_for_the_disks` in `tests/scenario/master/silent_witness_test.cc`.
