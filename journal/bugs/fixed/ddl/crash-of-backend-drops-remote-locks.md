# After the crash of a backend, a write passes a locked view

**Found by** the review of [the locks on other gateways](../../../design/remote-locks.md). No release has it.

**Symptom.** A block switches a view. A backend of another gateway is killed, and a new session there writes through the view. The block commits, and the view lacks the acknowledged row, which is in the former table.

**Cause.** The crash ends the catalog worker and its locks. The next worker resumed the registration at once, because the local catalog had all definitions, and read the locks from the log only afterwards.
A paused master widens that interval. The existing test ended the worker with `SIGTERM`, after which it never resumed a registration.

**Fix.** The registration records that its worker holds remote locks. The gateway then serves only once the next worker has registered, at a position after those locks.
An exit of the worker sets the same flag. It had set `definition_position` to its maximum for good, which resource groups compare with positions of the log.

**Test.** `test_no_write_passes_after_the_crash_of_a_backend` in `tests/sql/ddl/test_remote_locks.py`.
