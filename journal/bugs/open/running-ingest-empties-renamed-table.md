# A running `nyala ingest postgres` empties a table that was renamed in Nyala, and later abandons it

**Found by:** the independent check of clients and connectors.

Promise: ingest-postgres.md gives renaming as a way to take a table out of the stream; E13.
Trigger: the table is renamed to keep its rows, and the source then truncates its own. The control restarts the command
after the renaming, which leaves the renamed table unchanged. So does any reconnection of a running process.
Cause: only TargetCatalog::recover_tables (src/ingest/postgres/target_catalog.cc) compares names, once per session.

No fix has been tried, and no test shows it yet.
