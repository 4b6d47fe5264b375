# Servers that a recovery had abandoned served their old tablets

**Found by.** The independent check of the operator's tools.

**Symptom.** Two lost servers started again while the masters were down. They elected leaders, returned old rows, and acknowledged
writes that were lost when the masters returned.

**Cause.** Only the catalog recorded the refusal, and without masters one peer is enough as a witness.

**Fix.** The recovery command names the abandoned servers, and the survivor stores them as a witness. It refuses their claims and
their frames, so they take new identities.

If they reach neither a master nor the survivor, and have not rebooted, they still serve: to them that is the failure of one
voter, which a majority must survive. After a reboot they need the survivor.

**Test.** `the_survivor_rejects_the_lost_servers_while_the_masters_are_down` in `tests/scenario/master/recovery_test.cc`.
