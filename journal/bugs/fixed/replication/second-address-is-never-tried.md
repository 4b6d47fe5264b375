# A host's second address was never tried

**Found by.** The independent review of the code.

**Symptom.** A client timed out if the first address of a name dropped its packets.

**Cause.** The addresses were tried in turn, without a timeout of their own.

**Fix.** Each gets 200 ms and then goes to the end of the queue. The timeout grows by a quarter each time.

**Test.** `tests/process/cluster/test_packet_loss.py`.
