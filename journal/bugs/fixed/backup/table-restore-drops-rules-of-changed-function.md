# A restore dropped rules whose functions had changed

**Found by.** The independent check of leads.

**How it showed.** After a function had gained a parameter, the restore of one table exited with 0, without its CHECK
constraint and default.

**Cause.** The restore compared functions by name, and gateways only logged a rule that they could not create.

**Fix.** The rules record the signatures of their functions, and the restore requires them. Only a gateway can resolve a
call, and older backups have no signatures, so a rule can still fail there. The table then gets a constraint that
refuses all new rows, and stays readable. Hiding the table would have left its rows unreachable in SQL.

**Cost.** A function whose new signature would also have fitted must be created in its old form.

**Test.** `tests/process/interchange/test_table_restore.py`.
