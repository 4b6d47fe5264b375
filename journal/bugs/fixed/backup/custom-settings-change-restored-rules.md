# A gateway's settings changed the rules of a restored table

**Found by.** The independent check of the operator's tools.

**How it showed.** With `standard_conforming_strings = off` or `extra_float_digits = 0` in `custom.conf`, one gateway
enforced another CHECK constraint and stored another default.

**Cause.** Changes without SQL text, those of restores and native clients, were formatted and parsed under the settings
of the catalog worker.

**Fix.** They run under the fixed settings with which the text of rules is written.

**Cost.** None.

**Test.** `tests/process/interchange/test_table_restore.py`.
