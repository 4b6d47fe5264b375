# A distributed aggregation returned a wrong value for a redundant key

**Found by:** asking when the columns that an `Agg` node passes on without grouping by them are equal within a group. 60,000 generated queries had not shown it.

**Symptom:** `SELECT a + b, count(*) FROM ... WHERE a + b = 7 GROUP BY 1` returned 1 instead of 7. So did a key that a join equates with another key.

**Cause:** the planner drops such a key, and computes it above the aggregation from `a` and `b` of the group's first row. The servers returned the minimum
of each column, and those come from different rows.

**Fix:** while it plans for the servers, the gateway puts dropped keys that are expressions back into the grouping. The remaining passed columns are then equal within a group.

| Alternative | Why not |
|---|---|
| Reject an aggregation that passes on several columns | `GROUP BY id, name, address` becomes that, because the primary key determines the others |
| Take the columns from one row, with a window | It sorts the input of the same common queries |

**Test:** `test_group_key_that_a_condition_makes_redundant_keeps_its_value`.
