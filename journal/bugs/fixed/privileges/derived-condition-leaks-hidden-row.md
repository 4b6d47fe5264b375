# A derived condition showed a hidden value in its error

**Found by** [a review](../../../results/review-of-counters-and-loads.md) of the prevention of CVE-2026-116327.

**Symptom.** A role read a value that a policy or a security barrier hides, in the error of `ARRAY[note]::text[]::int[]`. The cast or the table had to come from an inlined SQL function, which the role could create itself.

**Cause.** The check examined only whole conjuncts of the join tree. The planner also derives conditions, and judges each anew:

- the part of an `OR` of a join that concerns one table;
- an operand of an equality that is equal to a constant;
- the condition of a `UNION ALL`, with a member's expressions in place of its columns. That is simplified again, which can inline a function or remove the leaky part of an argument.

**Fix.** The check examines every subexpression, and for a member of a `UNION ALL` also the translated conditions. The relation's own list of restrictions would not do, because those of a barrier have been pushed down before any hook runs.

**Cost.** Under a policy or a barrier, `inlined_cast(note) @> '{7}'` now gives 0A000 too, although its operator is leaky.

**Test.** `test_derived_condition_sees_no_hidden_row` in `tests/sql/security/test_postgresql_vulnerabilities.py`. Before the fix, 11 of its 12 cases showed the value.
