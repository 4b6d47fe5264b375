# A char(n) key matched text with trailing spaces

**Found by.** The independent check of queries.

**Symptom.** `code = 'a '::text` selected and deleted the key `a`.

**Cause.** `compare_padded_key` trimmed the constant before padding it.

**Fix.** Such a constant is padded beyond the length of the key, so it matches none.

**Test.** `test_char_keys_compare_with_trailing_spaces`.
