# A gateway without a locale skipped DDL

**Found by:** the independent review of the code.

**Symptom:** On a machine without `en_US`, a gateway skipped a view with `COLLATE "en_US"`, and every statement of a
session with that `lc_monetary`, including `REVOKE`.

**Cause:** initdb imports each machine's locales, and the replay validated the logged `lc_monetary`. Stored `lc_time`,
`lc_numeric` and `lc_messages` failed likewise.

**Fix:** The catalog worker does not validate locale settings (`ddl/machine_locales.cc`). A permanent object cannot use
a collation of the C library, or a money literal under another `lc_monetary` than C. ICU's collations come with the
gateway, and remain. For an old entry, the worker defines the missing collation, so that its policy or view exists and
only a query that needs the locale fails.

Stopping the gateway, as proposed, would have made one view stop all SQL on that machine.

**Cost:** DDL with `COLLATE "en_US"` fails with 0A000. `"en-US-x-icu"` replaces it.

**Test:** `tests/sql/ddl/test_replay_settings.py` and `tests/compatibility/test_stored_ddl_log.py`.
