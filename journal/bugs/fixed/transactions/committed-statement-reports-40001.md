# A committed statement was reported with 40001

**Found by:** the independent check of commits.

**Symptom:** DDL on another gateway had waited 3 s for a statement whose commit was in progress. The commit succeeded,
the client got 40001, and its repeat applied the increment twice.

**Cause:** The catalog worker sent PostgreSQL's recovery conflict to every lock holder. `CommitGuard` could only
postpone that signal, because PostgreSQL keeps its state in private variables.

**Fix:** The backend now decides. It gets a signal of Nyala's own that names the transaction (`ddl/replay_conflict.cc`),
and ignores it from before the commit's last check for interrupts (`CommitScope`) until the transaction ends. A commit
that still blocks 5 s later loses its connection, which means an unknown outcome.

Turning late conflicts into 40003 was proposed. That reports an unknown outcome for a known one, and no hook sees the
FATAL that arrives between Execute and Sync. A flag that the sender reads would race with the start of the commit.

**Cost:** A slow commit can delay DDL by 8 s instead of 6 s.

**Test:** `tests/sql/ddl/test_replay_sessions.py`, `test_a_commit_that_blocks_ddl_is_not_reported_as_failed`.
