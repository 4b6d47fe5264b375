# A renamed enum value duplicated rows

**Found by** the independent check of ingest.

**Symptom.** Until the command's error, keys with the new label were added beside the old ones. In a range over a domain, the renaming was never noticed.

**Cause.** That of [the partial transaction](transaction-with-rewrite-applies-in-part.md). The catalog query also did not unwrap a range's subtype.

**Fix.** The same. The query now follows domains, arrays and ranges to any depth.

**Cost.** None.

**Test.** `test_no_change_applies_after_renamed_enum_value` in `tests/process/ingest/postgres/test_changed_source.py`.
