# Numerics, intervals, enums, domains and arrays

## Problem

Existing schemas and tools use `numeric` without a precision, enums, domains, `interval` and arrays. Each made `CREATE TABLE` fail.

## Options

Only the chosen options were built. The others were rejected by reasoning, without measurements.

| Question | Option | Result |
|---|---|---|
| Storage | A `TypeKind` for each type | New cases in the files, Arrow conversion and backups, five times |
| | PostgreSQL's text under fixed settings, as for `jsonb` | **Chosen.** No stored format changes. Block statistics do not prune numerics or intervals, and those cannot be keys, since 1.0 equals 1.00 |
| Order | A sort key that the servers compute from the text | **Chosen.** One function per type gives comparisons, groups, top rows, `min`, `max` and `count(DISTINCT)`, at any precision |
| Arithmetic | A cast to one fixed scale | Quotients have 16 to 20 fractional digits, so no scale holds both them and products |
| | Arbitrary precision | The toolchain has no library for it |
| | 128 bits and a scale for each value | **Chosen.** Beyond 38 digits the gateway computes the result |
| Enum values | The OID or the position | OIDs differ between gateways, and `ADD VALUE BEFORE` changes positions |
| | The present label | `RENAME VALUE` would rewrite every table. Arrays use this, and so prevent a rename |
| | The first label | **Chosen.** Without a rename, native readers need no mapping |

## Measurements

CPU milliseconds of the backend and one tablet server, against a temporary heap table in the same gateway. The scan cache and JIT were
off, and the 32-core machine was overloaded. A query's figure is the median of three runs, and an insert ran once. The large
numeric and interval columns have 100,000 distinct values, and nearly all arrays differ.

| Type | Rows | Insert | Filter | Group | `sum` | `max` | Read all |
|---|---|---|---|---|---|---|---|
| `numeric` | 1,000 | 4.3 / 8.1 | 0.9 / 0.5 | 1.5 / 1.0 | 0.7 / 0.3 | 1.1 / 0.5 | 0.8 / 0.5 |
| | 1,000,000 | 1,275 / 774 | 26 / 84 | 219 / 329 | 24 / 70 | 22 / 68 | 151 / 113 |
| Enum | 1,000 | 3.1 / 2.4 | 1.0 / 0.7 | 1.2 / 0.8 | | 0.9 / 0.7 | 1.1 / 0.6 |
| | 1,000,000 | 682 / 829 | 1.2 / 45 | 1.0 / 102 | | 7.4 / 46 | 206 / 135 |
| Domain over `integer` | 1,000 | 4.0 / 2.6 | 0.5 / 0.4 | 0.7 / 0.5 | 0.5 / 0.3 | | 0.4 / 0.2 |
| | 1,000,000 | 766 / 990 | 1.1 / 35 | 1.2 / 67 | 1.1 / 60 | | 82 / 86 |
| `interval` | 1,000 | 3.5 / 2.9 | 1.3 / 0.7 | 1.4 / 0.8 | 0.7 / 0.6 | 1.0 / 0.5 | 1.0 / 0.6 |
| | 1,000,000 | 817 / 857 | 61 / 55 | 237 / 171 | 45 / 53 | 69 / 59 | 301 / 194 |
| `integer[]` | 1,000 | 3.6 / 2.5 | 0.6 / 0.4 | 1.0 / 0.9 | 1.5 / 0.3 | | 0.9 / 0.5 |
| | 1,000,000 | 1,149 / 1,499 | 34 / 134 | 1,046 / 740 | 224 / 86 | | 401 / 258 |

Arrays had the worst gaps. At first the servers grouped by the array, and the gateway evaluated each group. Searching the text on the
servers took `v @> '{3}'` from 695 to 34 ms. Not grouping by an array with over 50,000 values took `sum(v[1])` from 553 to 224 ms.

## Wrong guesses

- A row with an enum value that is newer than the scan's plan seemed rare enough for a 40001. Three readers beside 59 `ADD VALUE`
  statements hit it repeatedly. The gateway now evaluates such a scan itself.
- PostgreSQL's type cache plans a domain's constraints when it loads them, which calls immutable functions of users. The catalog
  worker is a superuser, so it reads `pg_constraint` instead.
- A rule without an expression or a constant meant an identity column. A domain's default looks the same, and a restore tried to
  give it a sequence.
