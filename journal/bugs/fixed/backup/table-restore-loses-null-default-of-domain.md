# A restored table lost a NULL default of a domain

**Found by.** The independent check of the operator's tools.

**Symptom.** A column with `DEFAULT NULL` got its domain's default after the table was restored alone.

**Cause.** A definition omits each default that equals the schema's, and the replay writes none for NULL.

**Fix.** The restore adds the rule to its log entry, also for earlier backups. Writing `DEFAULT NULL` in the replay instead would have changed what existing entries mean, and made gateways of two releases differ.

**Cost.** None.

**Test.** `test_defaults_that_override_a_domain_are_restored`.
