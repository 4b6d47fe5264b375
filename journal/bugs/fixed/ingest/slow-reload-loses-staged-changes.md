# A slow reload lost its staged changes

**Found by** the independent check of ingest, as a lead.

**Symptom.** If the source's scan returned few rows for 5 minutes, the commit failed, and the reload started again.

**Cause.** Only the staging of further chunks renewed the earlier ones.

**Fix.** The copy passes on a batch at least every 10 s, and the sink stages and renews once a minute.

**Cost.** None.

**Test.** None in the repository, because the timeout is a constant of 5 minutes. With the backend of the `COPY` paused for 330 s, 0.5.0 repeated the reload, and the fix did not.
