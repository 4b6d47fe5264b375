# Import stored the escapes of a bytea value as data

**Found by.** A comparison of the manual's pages.

**How it showed.** `\001`, which PostgreSQL writes under `bytea_output = escape` and reads as one byte, was stored as
four.

**Cause.** Any value that did not begin with `\x` was taken as its own bytes.

**Fix.** Such a value is refused if it has a backslash. Decoding it would silently change what an import into 0.3.0
stored.

**Cost.** Values with literal backslashes must be written in hexadecimal.

**Test.** `test_bytea_escapes_are_not_stored_literally` in `tests/process/interchange/test_import_ambiguity.py`.
