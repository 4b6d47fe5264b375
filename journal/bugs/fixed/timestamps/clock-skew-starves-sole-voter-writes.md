# A fast clock starved a gateway's writes to other servers

**Found by.** The independent check of the fixes to the core.

**Symptom.** With one replica per tablet and one wall clock 0.7 s ahead, a busy gateway could never write to the other servers.

**Cause.** Each attempt carried the gateway's latest timestamp, which was always over 500 ms ahead of them. Heartbeats brought only older ones.

**Fix.** A server moves its clock to the [floor](independent-clients-commit-out-of-order.md) before it judges that timestamp.

**Test.** `a_busy_client_writes_to_a_server_whose_clock_is_far_behind` in `tests/scenario/client/real_time_order_test.cc`.
