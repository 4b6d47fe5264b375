# A clock step let a resend apply again after TRUNCATE

**Found by.** The independent check of the core.

**How it showed.** After a step of a year, the record of the removed tablets' producers had expired.

**Cause, fix and test.** See [resend-after-truncate-applies-again.md](resend-after-truncate-applies-again.md).
