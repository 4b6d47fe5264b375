# Three kinds of NumPy and pandas dates were stored as other days

**Found by.** The independent check of clients and connectors.

**How it showed.** A Categorical of zoned timestamps gave the UTC date, an unmasked NaT in a masked array 1970-01-01,
and `datetime64[D]` wrapped at 2³² days.

**Cause.** pyarrow's conversions drop the zone, the NaT and the high bits.

**Fix.** Such categories are expanded, a mask becomes NaT, and days pass a checked cast.

**Cost.** None.

**Test.** `tests/process/python/test_write_dates.py`.
