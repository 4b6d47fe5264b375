# A recreated publication stopped the stream for good

**Found by** the independent check of clients and connectors.

**Symptom.** With PostgreSQL 15 to 17, each start failed with "publication does not exist".

**Cause.** A reload decodes the old slot up to its snapshot, and pgoutput fails at a change for which the publication is missing. A row filter that raises an error does the same in every version.

**Fix.** If the source fails so during a reload, all tables are reloaded, and the snapshot's slot replaces the old one.

Starting the old slot at the snapshot needs no further slot, but the check for a restored source would decode the same log again.

**Cost.** A third slot for a moment.

**Test.** `test_tables_are_reloaded_if_the_source_cannot_decode_its_log` in `tests/process/ingest/postgres/test_stalled_streams.py`.
