# A moved tablet is unreachable while the masters are down (open)

**Found by.** The independent check of a recorded history.

**Symptom.** A sole replica moved, and all masters were killed before a gateway next used that tablet. Its queries failed after 30 s
with 58000, although it had used the table's other tablets since the move. By reading, so they do once all of several replicas have moved.

**Cause.** A client refreshes its routes when it uses the moved tablet. The former replica's answer names no other server.

**Fix.** None was built. These were examined:

| Option | Obstacle |
|---|---|
| Refresh the routes of every table in use periodically | It only shortens the interval, and loads the masters with every client's tables |
| Try every known server | The client may not know the new one, and could reach a replica that `nyala recover` abandoned |
| A tombstone names the last configuration | A decommissioned server is usually stopped |

**Test.** `tests/known_bugs/test_moved_tablet_is_unreachable_without_masters.py`.
