# A statement that the replay skipped showed only in a log file

**Found by:** the review of the promises.

**Symptom:** After an upgrade or a restore, a privilege that 0.3.0 had revoked [together with `pg_temp`](revoke-with-temporary-schema-is-skipped.md) was back. A table or function that
`SET SCHEMA` had moved onto [the name of a lost object](../upgrade/upgrade-revives-dropped-function.md) stayed in its former schema. The cluster called itself healthy.

**Cause:** The replay ran those texts unchanged, and only logged a failure, without the text.

**Fix:** A `REVOKE` on the objects of schemas, or of default privileges, replays without the temporary schemas. A statement on only such schemas does nothing. `SET SCHEMA` removes the lost object, as a rename does.
Any other skipped statement is logged with its text, and is a warning of `nyala status` and `/health` until the operator sets `nyala.reviewed_ddl_position`.

| Option | Result |
|---|---|
| Status 503 from `/health` | All gateways skip the same statement, so a load balancer would have none left |
| A warning that cannot be cleared | The log never shrinks, so the cluster would never be healthy again |
| Also repair `GRANT`, `DROP SCHEMA` and `REVOKE ON SCHEMA` | Releases have run for long without them. A grant would appear that nobody expects, and a later table in that schema would vanish |

Two related suspicions remain without a fix.

- An entry of 0.3.0 [with a backslash](replay-parses-with-later-setting.md), whose query string changed `standard_conforming_strings`, has the same bytes as a correct one. It replays as it did in 0.3.0.
- A [checkpoint](../../../design/catalog-checkpoints.md) is not compared with a replay. No case of a wrong one is known, and a gateway that has skipped a statement saves none. Comparing needs a second PostgreSQL instance and a mapping of OIDs.

**Cost:** One field in a gateway's report, which earlier masters ignore.

**Test:** `tests/process/monitoring/test_skipped_ddl.py`, and `tests/compatibility/test_stored_ddl_log.py` with a log of 0.3.0.
