# Only the first old image was refuted

**Found by.** A reading of the fix for [images under another path](two-images-in-new-directory-lose-rows.md).

**Symptom.** After one old image had started on a machine and was refuted, a second one under a third path was not, so a sole voter served it.

**Cause.** Each start replaced the boot record, and with it the position and path of the original.

**Fix.** A record that the starting disk does not continue is kept, under a name that includes its path. It refutes every image that
last ran at that path, except the disk that ran last, which the operator may have trusted.

**Cost.** One small file in the runtime directory for each path.

**Test.** `refutes_every_image_under_a_new_path` and the two after it in `src/io/file/boot_record_test.cc`.
