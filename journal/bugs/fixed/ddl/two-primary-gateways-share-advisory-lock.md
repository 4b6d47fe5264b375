# Two primary gateways granted the same advisory lock

**Found by:** the independent check that followed up earlier leads.

**Symptom:** A second gateway started with `--primary` without an error. Two sessions held one exclusive lock, and a
listener missed a notification.

**Cause:** The flag was only a local setting.

**Fix:** The masters store which gateway is the primary. Another one is refused once the primary has sent a request
after its own first, so a change of the masters' leader decides nothing. A primary that stays silent is evicted, and its
successor serves the features once the fence is in force. The old one shuts down when it returns, which ends the
sessions that held locks.

A restart in place must not wait for a fence, which needs every tablet. So a gateway's ID covers its directory, boot and
PID namespace, within which a start ends all earlier processes.

**Cost:** After the primary's machine has crashed, its next start takes up to 6 s longer. While a tablet has no majority
it takes 15 s longer, and the features fail with 40001.

**Test:** `tests/sql/gateway/test_primary_gateway.py`.
