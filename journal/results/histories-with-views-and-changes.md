# Histories with views, consumers and version columns

A model that had not written these features added 11 clients to the black-box checker of the [earlier histories](histories-with-splits-and-indexes.md).
The machine had 32 cores and a load average of up to 140.

| Promise | Check |
|---|---|
| Views, clustered copies and generic plans give the snapshot's rows | Readers repeat seven prepared queries with moving bounds, and compare them with an SQLite model. Others compare cached and uncached aggregates |
| A pipeline of blind writes applies once or not at all, with PostgreSQL's row counts, also across a split | The model's writers send 60% of their transactions as pipelines. Others increment contended rows and log that in a second table, which must explain every snapshot |
| Writes that pass a large commit change no result | One client increments 15,000 rows of 400 bytes at once. Another increments and reads keys outside that interval |
| A slow server fails no request | One server is stopped for 73% to 95% of the time, for 7 s |
| A consumer skips no change, and keeps its position beyond the history window | Two consumers copy four tables through SQL. After each batch, the copy must equal a scan at `until` |
| The highest version wins, and a deletion keeps its version | SQL and native clients send upserts and deletions up to 60 s late |
