# A timeout of row marks reported an unknown effect

**Found by** a tester, as a lead.

**Symptom.** A write in a block whose tablet did not answer gave 58000 with "the transaction has taken effect entirely or not at all", although it had no effect.

**Cause.** Marks change no row, so the gateway turns their unknown outcome into a timeout. It kept the message.

**Fix.** It replaces the message too. The new one omits the last error of the tablets.

**Test.** `test_timeout_of_marks_reports_no_effect` in `tests/sql/transaction/test_row_marks.py`.
