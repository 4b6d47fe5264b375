# The DDL log never shrinks (open)

**Found by:** a review of the limits in the manual.

**Symptom:** Every statement stays in the log, also each `setval` and those of dropped objects. Gateways start more slowly, and
beyond 100 MiB only `--tables-only` backups work.

**Cause:** Gateways rebuild their catalog from the statements' text, which the masters cannot interpret.

**Fixed before:** [A master joins](bug-unprivileged-role-grows-ddl-log.md) with a log of any size, and a role without rights
cannot fill it.

**Not fixed:** It needs a checkpoint of a gateway's catalog that keeps dropped columns' numbers, the IDs of sequences and
the values of `'now'`, or [a way to remove statements](gateway-process.md). A mistake in either would silently change definitions and
privileges, whereas the limit gives an error. No code was tried.

**Test:** `tests/known_bugs/test_ddl_log_never_shrinks.py`.
