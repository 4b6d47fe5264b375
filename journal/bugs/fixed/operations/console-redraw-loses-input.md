# The console's refresh lost clicks, focus and selection

**Found by.** The independent check of the console.

**How it showed.** A click across a refresh did nothing, and an address could not be selected for over 2 s. A table's
page opened scrolled past its name.

**Cause.** Each refresh replaced every node, and a change of page kept the scroll position.

**Fix.** A refresh replaces only the nodes that differ. Another page starts at its top.

**Cost.** None.

**Test.** `test_a_refresh_keeps_clicks_focus_and_selection` in `tests/process/console/test_console.py`.
