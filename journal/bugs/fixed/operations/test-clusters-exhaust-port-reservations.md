# Two test clusters got the same ports

**Found by.** A run of CI, once.

**How it showed.** A new cluster's master could not listen, and its tablet server reached the master of another test.

**Cause.** A reservation lasts as long as its cluster's directory, which the tests keep for the logs. Three runs on one
machine had taken all 625 blocks, after which reservations are ignored.

**Fix.** `destroy_cluster` releases the reservations.

**Cost.** None.

**Test.** `tests/process/cluster/test_port_reservations.py`.
