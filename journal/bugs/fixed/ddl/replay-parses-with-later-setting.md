# DDL was replayed with other string literals

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** After `SET standard_conforming_strings` in the same query string, a default differed between gateways, or
its table was missing. Text inside a literal could run as a further statement on every other gateway. It ran with the
author's roles, but passed none of the checks of the originating gateway.

**Cause:** PostgreSQL parses a whole query string first, and the log had the settings from the time of execution.
Prepared statements and PL/pgSQL have the same gap, and so has `backslash_quote`.

**Fix:** The originating gateway parses a text with a backslash again, and logs the settings that give the same tree
(`ddl/statement_text.cc`). The search for a password's literal uses them too. The replay accepts such a text only as
exactly one statement, and tries the other setting if it is not, which repairs those entries of old logs.

An old entry that is one statement under both settings, such as the default `'C:\new'`, cannot be told from a correct
one. It [replays as it did in 0.3.0](../../open/backslash-replays-with-other-value.md).

**Test:** `tests/sql/ddl/test_replay_settings.py` and `tests/compatibility/test_stored_ddl_log.py`.
