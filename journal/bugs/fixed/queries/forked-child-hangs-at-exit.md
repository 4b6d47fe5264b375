# A forked child hung at its exit

**Found by:** The independent review of the code.

**Symptom:** A child with its own client never returned from `sys.exit`.

**Cause:** The inherited client's destructor joined a thread that the child does not have.

**Fix:** A child never destroys an inherited client, nor its Python scanners and leases, which would also use the
parent's descriptors. A Python call on an inherited client is refused.

**Cost:** The child keeps that memory and those descriptors.

**Test:** `test_a_forked_child_leaves_the_inherited_client_alone` in `tests/process/python/test_process_events.py`.
