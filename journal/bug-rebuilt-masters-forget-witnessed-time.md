# Rebuilt masters forget the clock of a stopped server (open)

**Found by.** The independent check of a recorded history.

**How it showed.** Servers with a fast clock committed and stopped. Each master in turn was rebuilt from an empty disk.
Another server then committed below them.

**Cause.** `witnessed-time` is local to each master, and a missing or damaged file counts as zero.

**Fix.** None was tried. A master without the file could learn the bound from the others before it answers.

**Cost.** None.

**Test.** `tests/known_bugs/test_rebuilt_masters_forget_witnessed_time.py`.
