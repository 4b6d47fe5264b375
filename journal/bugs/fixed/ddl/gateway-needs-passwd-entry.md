# The manual omitted that a gateway needs a passwd entry

**Found by.** The independent check of the operator's tools.

**Symptom.** Under a user ID without a passwd entry, as in some containers, a gateway does not start: "initdb: could not look up effective
user ID". The manual said that the archive needs only glibc.

**Cause.** PostgreSQL requires the entry.

**Fix.** Only the manual changed: it states the requirement. The product behaves as before. Lifting the requirement would take a patched
PostgreSQL or a preloaded library that invents an entry, and neither was tried.

**Test.** None.
