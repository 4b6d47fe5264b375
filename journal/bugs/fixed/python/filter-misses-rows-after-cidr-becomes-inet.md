# A filter missed rows after a cidr became an inet

**Found by.** The independent check of the native clients.

**Symptom.** A Python filter on `192.0.2.1` missed the rows from before the type change.

**Cause.** PostgreSQL relabels the type without a rewrite, so those rows kept the text `192.0.2.1/32`.

**Fix.** A change between two types that are stored as text rewrites the table. For the tables that 0.5.0 changed, a filter matches both texts.

**Cost.** That statement now copies the rows.

**Test.** `test_a_cidr_that_becomes_an_inet_gets_its_text`, and `an_inet_matches_the_stored_text_of_a_cidr_and_has_no_order`.
