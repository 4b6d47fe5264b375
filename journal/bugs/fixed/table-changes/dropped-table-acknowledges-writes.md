# A dropped table acknowledged writes

**Found by:** the independent check of consensus.

**Symptom:** While the masters could not reach the tablet servers, `DROP TABLE` and `ADD CHECK` succeeded. A running native
client then wrote to the dropped table, and stored a row that violated the constraint.

**Cause:** The masters waited 2 s for the tablets, and then reported success for everything but a truncation or range drop.

**Fix:** `DdlRequirements` lists what each entry needs: fenced tablets for any removal, and the new version on every leader
for new rules and for a dropped or renamed column. Without that the outcome is unknown. Changes under which every old request
stays valid, such as `ADD COLUMN`, need nothing.

**Cost:** These statements fail with 40003 after 30 s while a tablet of their table has no majority. They are committed, and
take effect later.

**Test:** `tests/scenario/master/ddl_enforcement_test.cc`, and the last phase of the simulator
(`tests/simulation/ddl_enforcement.cc`).
