# `nyala ingest postgres` deadlocks with a source that counts it as a synchronous standby

**Found by:** the independent check of clients and connectors.

Promise: E12, DDL that can hide changes reloads the table; E11, each source transaction applies.
Trigger: synchronous_standby_names = '*' without another connected standby, and a reload during writes.
The control leaves that setting empty.
Cause: IngestSession::replicate_tables closes the stream before copy_snapshot. The source's commits wait for the stream's
acknowledgement, and CREATE_REPLICATION_SLOT waits for those transactions.

No fix has been tried, and no test shows it yet.
