# Division, variance, text functions, HAVING and duplicate join keys

**Problem.** Each of these sent every row or every group to the gateway, or needed a second level
with a group per distinct argument.

Times are for 6 million rows on 3 servers and 8 cores, as the range of three runs.

| Query | ms |
|---|---|
| `stddev(price)` by channel | 7 to 9 |
| `stddev` of doubles by kind | 11 to 15 |
| `GROUP BY lower(kind)`, 12 values | 6 to 8 |
| `GROUP BY upper(referrer)`, 5,000 values | 33 to 36 |
| `GROUP BY upper(substring(event_id, 14, 2))`, without a dictionary | 70 to 90 |
| `HAVING sum(price) > 25000` over 200,000 groups | 32 to 41 |
| A join with three rows per key | 30 to 43 |
| `shipped_on > ordered_on - interval '1 month'` | 46 to 51 |
| `avg(price / quantity)` | 127 to 136 |

## Numeric division

PostgreSQL chooses a quotient's scale from the leading base-10,000 digits of its operands, so it
varies by row. The servers compute that scale, round to it, and hold the result at a fixed scale of 20
or 24. A second expression gives the scale for display. A fixed scale of 28 would cover smaller
quotients, but leaves 10 integer digits, which a sum of minutes over 30 million rows exceeds.

It runs row by row in 128 bits. Passing the operands by reference took it from 170 to 228 ms to the
figure above; copying the structures had stalled on store forwarding.

## Variance

Exact types use the count, the sum and the sum of squares, and finish with PostgreSQL's formula, so
all digits agree. `numeric_sqrt` can choose a larger scale than `stddev` does, so the root is computed
with enough digits that rounding it again is safe. For doubles, a sum of squares would cancel when the
mean is large, so they use the Youngs-Cramer update, as PostgreSQL does.

## Duplicate join keys

| Option | Result |
|---|---|
| An operator that expands each row to its matches | Not built: batches would outgrow a block, which every kernel relies on. |
| One scan per duplicate, merged in the gateway | Not built: partial results merge only within one plan. |
| The executor reads each block once per duplicate, with the copy's number as part of the key | Chosen. The cost follows the most frequent key, so it is limited to 32. |

A composite key needs nothing new on the servers: each column is looked up to a number, and the
numbers are combined into one.

## Wrong guesses

- Month addition with Abseil's civil time took 222 to 230 ms. `std::chrono`'s calendar is faster, and a
  reduction to one 400-year cycle keeps it within its range of years.
- `HAVING` in the merger can fail where PostgreSQL does not, as for a tiny quotient. A fallback would
  then be 100 times slower than not pushing it, so the gateway first repeats the scan without it.
