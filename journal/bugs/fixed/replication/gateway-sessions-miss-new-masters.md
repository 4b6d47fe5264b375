# A gateway's sessions did not find new masters

**Found by.** The independent check of operations.

**Symptom.** After all masters had been replaced one by one, `nextval` and DDL failed with 58000.

**Cause.** Each backend began with the configured addresses, and learned others only from one of those.

**Fix.** The status worker lists the masters each second and writes them to a file in the gateway's directory. A backend reads it
when no known master answers.

**Cost.** One more request per gateway and second.

**Test.** `test_a_single_master_is_replaced_and_new_sessions_find_its_successor`.
