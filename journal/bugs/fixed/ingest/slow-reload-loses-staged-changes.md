# A slow reload lost its staged changes

**Found by** the independent check of ingest, as a lead.

**Symptom.** If the source's scan returned few rows for 5 minutes, the commit failed, and the reload started again.

**Cause.** Only the staging of further chunks renewed the earlier ones.

**Fix.** The copy passes on a batch at least every 10 s, and the sink stages and renews once a minute. The first version missed the wait for the start of the `COPY`, which the source reports only with its first 8 KiB of rows.

**Cost.** None.

**Test.** `test_reload_outlasts_the_staging_timeout` in `tests/process/ingest/postgres/test_stalled_streams.py`. It pauses the source's backend for 330 s, because the timeout is a constant.
