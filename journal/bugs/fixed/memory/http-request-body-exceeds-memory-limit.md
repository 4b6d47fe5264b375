# An HTTP request made a server buffer a body of any size

**Found by.** The independent review of the code.

**How it showed.** A POST of 400 MiB to `/health`, without a password, took a server with a limit of 256 MiB to 656 MiB.

**Cause.** `set_payload_max_length(0)` was meant to refuse bodies. In cpp-httplib, 0 means no limit.

**Fix.** The limit is one byte.

**Cost.** None.

**Test.** `tests/process/cluster/test_http_limits.py`, which also sends chunks, a body without a length, a long header and a
long path.
