# Power losses during a move leave a tablet waiting for its disk check (open)

**Found by.** The simulator, in seed 106004460 at 4a4eecc.

**Symptom.** All servers of a tablet lost power, several of them repeatedly, while it moved and injected faults had failed one replica. Two minutes after
all had returned, its replicas still waited for a disk check, and it had no leader. `nyala status` lists them.

**Cause.** Not traced.

**Fix.** None was tried. `nyala trust-disk` is the documented remedy for a waiting replica, and was not tried on this seed.

**Test.** `tests/known_bugs/test_simulator_seeds.py`.
