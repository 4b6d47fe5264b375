# Polars objects were stored as their addresses

**Found by:** The independent check of clients and connectors.

**Symptom:** A `bytea` column got 8 bytes of an address for a `uuid.UUID`.

**Cause:** Polars exports an `Object` column as pointers.

**Fix:** A Polars frame is converted by column, and objects as those of a list. `uuid.UUID` objects, which were refused,
now work for `uuid` and `text` columns. An Arrow table that the caller made from such a frame already holds the
addresses, and cannot be recognized. That was checked with Polars 1.44: `to_arrow` gives a plain `fixed_size_binary[8]`,
without metadata in its field or schema. The objects are lost before Nyala is called, and rejecting that type would
reject every real 8-byte value. So this is no bug of Nyala.

**Cost:** None.

**Test:** `test_frames_are_converted_as_their_columns` in `tests/process/python/test_column_conversion.py`.
