# An import omitted the partition columns of Hive's layout

**Found by** importing the files of a partitioned data set.

**Symptom.** `--create` made a table without those columns, and an existing table got NULL or the default in them.

**Cause.** Their values are only in the names of the directories.

**Fix.** The directories `NAME=VALUE` directly above a file become constant fields of it. A directory further up does not count, because it is no part of the data set.
An existing table ignores the names that it lacks, so that a path such as `run=5/rows.csv` still imports.

**Test.** `tests/process/interchange/test_import_partitioned_directories.py`.
