# The password for metrics revealed the literals of statements

**Found by:** the independent check of privileges.

**Symptom:** `/api/statements` showed every role's running statements to whoever could scrape `/metrics`.

**Cause:** One password protects all pages, and grants no privilege on rows.

**Fix:** The console replaces strings, numbers and comments by `?`. The master does that, so it also covers the reports of older gateways.
A second password was rejected: existing scrapers would have kept the one that opens the console.

**Cost:** The full text needs `nyala statement list` or `nyala.list_statements()`.

**Test:** `test_the_http_password_reveals_no_literal`, and `src/master/console/literal_masking_test.cc`.
