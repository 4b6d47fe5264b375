# A distributed window ignored the order of its input

**Found by:** reading `translate_window`, which took only the window's own keys from the order of its input.

**Symptom:** `row_number() OVER ()` over a sorted subquery numbered the rows in an arbitrary order, and so did `lag`, `first_value` and `ROWS` frames.
Two windows with the same keys and different frames ordered their peers differently, in 299,990 of 300,000 rows. PostgreSQL guarantees them one order.
That needed enough rows for several workers: 1,500 did not show it.

**Cause:** PostgreSQL's window node does not sort. It passes on the order of its input, which can have more keys than the window. Each `WindowNode` sorts again.

**Fix:** `WindowNode::tie_keys` order the peers without separating them. A window with a function that can depend on that order gets the input's other keys,
and appends a row number to the order of its output, which the next window then takes. The number is pruned if nothing reads it.
The rows of `VALUES` and of a function have their index as an order. Over an order that keys cannot express, as of a `UNION ALL`, such a window stays in the gateway.

Appending the keys to `order_keys` would have needed no new field, but changes the peers of `rank` and of `last_value` in a `RANGE` frame.

**Tests:** `test_windows_with_equal_keys_see_one_order_of_peers`, and the last cases of `WINDOWS` in `distributed_cases.py`.
