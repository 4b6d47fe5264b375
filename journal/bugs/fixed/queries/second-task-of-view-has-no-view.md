# A view's second task started without its view

**Found by** seed 830000618 of `nyala-simulate` on edcd3b04, one of 1,200.

**Symptom.** A segmentation fault in the client, which in a gateway is the shared client.

**Cause.** While `ViewDriver::start_task` took its items, it could queue a read again. That scheduled a second call, because the driver still had its view. The second call then ran while the executor had the view, and replaced the list of running items.

**Fix.** `start_task` returns while a task has the view. The end of that task schedules the next.

**Test.** None directed. The seed passes with the fix.
