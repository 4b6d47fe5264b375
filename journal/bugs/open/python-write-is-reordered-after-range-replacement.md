# After a range is replaced, one Python call applies its later rows and rejects its earlier rows of the same keys

**Found by:** the independent check of clients and connectors.

Promise: cpp-client.md, "Drop a range, and add others that cover its keys: ... Python's writers continue there"; W3.
Trigger: an older handle upserts many batches of 16,384 rows with repeated keys, after the DDL has completed.
Submitting the NOT_APPLIED rows again, which is documented as safe, then overwrites each key's last value.
The control opens the table again after the DDL.
Cause: SharedClient::write_rows (python/shared_client.cc) keeps submitting after an earlier batch has failed, with the
routes that this failure has refreshed. select_unapplied_rows (src/client/write/write_rerouter.cc) then declines to reroute.

No fix has been tried, and no test shows it yet.
