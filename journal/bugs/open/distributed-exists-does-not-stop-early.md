# A distributed EXISTS computes its whole join (open)

**Found by.** The review of distributed queries.

**Symptom.** An `EXISTS` over an inequality join of two inputs of 100,000 rows ran for over 10 s, although its first row decides it.

**Fix.** None was tried. The stages would have to stop once a limit above them is reached.
