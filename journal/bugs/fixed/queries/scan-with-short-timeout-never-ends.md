# A scan with a short timeout never ended

**Found by.** `test_restarts_on_a_full_disk_do_not_exhaust_the_wal_reserve`, which once hung for 10 minutes on a loaded machine.

**Symptom.** With a client timeout of 5 s or less, a scan of a tablet whose leader cannot store an entry neither returned nor failed.

**Cause.** A call of over twice the timeout counted as progress, and restarted the timeout. The leader waits 10 s for its snapshot in each call.

**Fix.** A call that ends with a timeout or a lagging replica is no progress.

**Wrong guess.** The first fix excluded only a lagging replica, but a leader reports a timeout. Scenarios with a follower or an undecided transaction did not reproduce it, since both answer sooner.

**Cost.** None. Such a scan still takes two calls, or 20 s, to fail.

**Test.** `ClientScanTest.times_out_if_each_attempt_waits_longer_than_its_timeout`.
