# Containers deleted each other's boot records

**Found by.** The independent check of operations.

**Symptom.** A master and a tablet server shared a runtime directory. After a kill without a reboot, the masters waited for the
third.

**Cause.** A starting server removed each record whose data directory it could not see.

**Fix.** It removes only the records of earlier boots. A machine that runs tests would then collect 4 KiB per server until its
reboot, so the old rule applies beyond 1,024 records.

**Test.** `src/io/file/boot_record_test.cc`.
