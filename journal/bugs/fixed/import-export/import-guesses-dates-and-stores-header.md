# Import guessed dates and stored a quoted header

**Found by.** The independent check of suspected bugs.

**Symptom.** One `13/01/2024` made the first days of 11 months days of January. A quoted header among quoted values became a row.

**Cause.** The remainders of [two](import-one-cell-decides-date-order.md) [fixes](import-repeated-header-stored.md).

**Fix.** Dates with one reading decide only if they are not outnumbered, or have three distinct days. The first 13 days of a month are the same file as
that outlier, so the earlier test now has 15.

An export writes one value of a row that equals its header without quotes. That is standard CSV, and no program writes a header so. A fully quoted one is then
an error. With one column there is no such spelling, and the row stays data, since a list of words can contain `word`.

**Cost.** More small files need `--date-order`. An earlier release's export with a row that equals its header needs `--repeated-header data`.

**Test.** `test_outliers_do_not_decide_the_order_of_few_dates` and `test_a_quoted_header_among_quoted_values_is_rejected`.
