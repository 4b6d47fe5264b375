# Upgrade and packages of 0.5.0

These checks ran on commit 7f2fcb07, on 32 cores with a load of 70 to 110.

## Stored data

The earlier fixtures had one master and one tablet server each, and no range. No backup was from 0.1.0, and none had all column types.
`tests/compatibility/stored_cluster.py` now writes three of each, kills them with unflushed writes and with two lagging servers, and stores
their backup and the release's own answers.

| Fixture | Written by |
|---|---|
| 0.1.0, 0.2.0, 0.3.0 | a91c3f35, 8f982869 and 7fde4f16, built without optimization |
| 0.4.0 | 09d3b3f2 |
| 0.5.0 | 7f2fcb07, with splits, indexes, tombstones, a consumer, the new types, tables without a key, a partition and a catalog checkpoint |

Each opens with the same answers and equal replicas, also after an index, a split and another crash. Each backup restores them.
Those of 0.4.0 and 0.5.0 also opened with clocks 400 days ahead and behind.

The first attempt started the fixtures on free ports. Three masters cannot all change their addresses, so the tests use fixed ports in a network namespace.
The tests also shared the machine's boot records, so a fixture started differently on the machine that wrote it. Each now has its own.

## Examples and packages

The SQL, Python, C++, import, export and backup examples of 0.4.0's manual ran against the archive, and every flag of its programs still exists.
Its examples that need several machines were not run.

As the user `nobody`, the tutorial, `nyala demo` and `nyala bench --profile smoke` passed from the archive and from the conda package.

| Finding | Fix |
|---|---|
| The README's SQL copied a file that does not exist | It generates the rows |
| The archive's Python package gave a `SyntaxError` under Python 3.11 | The error and the installation page name Python 3.12 |
| `nyala bench --phase load` ended with an exception on another table named `shipments` | It checks the column names |
| The conda package installed GoogleTest, and used libiconv without declaring it | The recipe |

## The fast suite

| Part | Tests | CPU time, from `perf stat` | Elapsed, 6 at a time | Longest test |
|---|---|---|---|---|
| `ctest` | 1,677 | 730 s | 265 s | 29 s |
| `pytest -m fast` | 2,615 | 997 s | 292 s | 31 s |

That is at least 54 s on 32 cores. The estimate for an idle machine is 95 to 145 s: 35 s for the first part, and 60 to 110 s for the 16 workers of the second.
