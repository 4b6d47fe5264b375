# A pushed member of invalid JSON had an arbitrary value

**Found by:** A reading of the code while related bugs were fixed.

**Symptom:** For `{depot`, which 0.2.0 imported as jsonb, `payload ->> 'depot'` was NULL in a filter and an error in the
select list.

**Cause:** The servers searched the text without validating it.

**Fix:** They validate each document, with the parser of import but without its output. For an invalid one the gateway
evaluates the query itself, and raises 22P02 only if it reaches that row. An empty stored text was at first taken
for NULL: `an_empty_text_is_invalid_json_and_null_is_not` tests its later fix.

**Cost:** A filter on one of three members of 500,000 rows took 125 ms instead of 75 (medians of nine, not alternated,
on a loaded machine).

**Test:** `test_member_of_invalid_json_is_an_error_until_the_row_is_repaired` in
`tests/compatibility/test_stored_text_forms.py`.
