# Bytes corrupted text arrays

**Found by.** The independent check of the native clients.

**Symptom.** One `bytes` element made every string of a `text[]` column hexadecimal, as did a Parquet list of binary values. The `str` `\x61` was four bytes in a `bytea` column. A `Timedelta` in a list lost its nanoseconds, and the element `01:02pmz` was stored although SQL cannot read it.

**Cause.** pyarrow infers one type for all elements, and binary elements were written in the notation of `bytea` for any element type. Arrow's cast from text to binary copies the bytes.

**Fix.** Binary elements are UTF-8 text unless the array is a `bytea[]`. Lists that mix `str` and `bytes` are rejected, because the Python layer does not know the element type. Text for a `bytea` passes the parser of imports.

**Cost.** A `str` for a `bytea` column with any other backslash is an error.

**Test.** `test_python_and_parquet_store_binary_values_alike` and `test_python_values_do_not_change_each_other`.
