# A gateway that rejected every login reported that it was ready

**Found by:** the independent check of the operator's tools.

**Symptom:** `/health` was 200 and `nyala_gateway_is_ready` was 1 on a gateway that was cut off or had missed DDL.

**Cause:** They showed only a failed replay.

**Fix:** The status worker runs the check of a login once a second. It asks the masters, and a tablet only if they do not answer.
Recording the failures of sessions was rejected: once a load balancer avoids the gateway, none would show its recovery.

**Cost:** One request a second per gateway to the masters.

**Test:** `test_the_health_fails_while_logins_do`.
