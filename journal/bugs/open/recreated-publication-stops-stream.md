# With PostgreSQL 15 to 17, a publication that is dropped and created again stops `nyala ingest postgres` permanently

**Found by:** the independent check of clients and connectors.

Promise: E10 (PostgreSQL 15 or later) and E12: a table that has left the publication and returned is reloaded.
Trigger: DROP PUBLICATION, a write, and CREATE PUBLICATION while the command is stopped. The control writes afterwards.
Cause: stage_reloads (src/ingest/postgres/ingest_session.cc) decodes the old slot up to the snapshot, even if every table
is replaced. Before version 18, pgoutput raises an error for a change at whose position the publication is missing.

No fix has been tried, and no test shows it yet.
