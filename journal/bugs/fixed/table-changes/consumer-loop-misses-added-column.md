# A consumer acknowledges batches without an added column

**Found by** the independent check of the native clients.

**Symptom.** The manual's loop, which opens its table once, never got the values of an added column. After a swap of two columns, it got the former one under the same name.

**Cause.** Python projected the columns of its handle, and the check for reused names used that handle's timestamp.

**Fix.** Without a list of columns, Python reads one row at the end of the interval, which makes the client fetch a newer version, and projects the columns of that.
Asking the masters instead would make every change scan need them. The check uses the newest version.

**Cost.** One more request per change scan in Python.

**Test.** `tests/sql/ddl/test_outdated_handles.py`.
