# Before finalization, a restart forgets the encodings of keys

**Found by** the independent check of the operator's tools, which ran the tests at cluster version 5.

**Symptom.** A Kafka tombstone whose key has no schema [deletes another row](../ingest/debezium-key-without-schema-deletes-another-row.md), if it is a process's first message of its partition. The key has a decimal or a time with another scale than the table's. 0.5.0 does so always.

**Cause.** The encodings are stored in the position's state, which must stay a topic ID while a process of 0.5.0 can read it.

**Not attempted.** A second position row could hold them until the finalization. It would need its own claims and fencing, and a process of 0.5.0 would leave it stale.

**Workaround.** Finalize the upgrade, or give the keys schemas.

**End.** 0.7.0 runs at no cluster version below 6, and never beside 0.5.0.
