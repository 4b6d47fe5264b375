# A relay's buffers were outside the memory limit

**Found by.** Reading the relay's code.

**Symptom.** A relay queued up to 64 MiB per connection and direction, and received responses of any size.

**Cause.** It could not slow a sender.

**Fix.** It stops reading from one end while more than 32 KiB wait for the other, and that backlog counts toward the share for requests.

**Test.** `RelayMemoryTest` in `src/io/network/socket_memory_test.cc`.
