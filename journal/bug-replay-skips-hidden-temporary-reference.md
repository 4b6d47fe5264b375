# Gateways skip DDL that names a temporary table in an array

**Found by.** A reading of the code while the other skipped statements were fixed.

**How it showed.** A view with `'{scratch}'::regclass[]`, where `scratch` is temporary, is acknowledged, and is missing
on other gateways and after a restart.

**Cause.** PostgreSQL records no dependency for the elements of an array, so the origin does not notice the temporary
table. A statement that fails on a gateway without sessions is skipped and logged.

**Fix.** **Open**, and not yet attempted. The general fix is to rehearse the replay at the origin with the temporary
schema hidden.

**Cost.** None.

**Test.** `tests/known_bugs/test_replay_skips_hidden_temporary_reference.py`.
