# Opening a cluster version

**Problem.** Raising the supported versions from 5 and 6 to 6 and 7 would have rejected every directory of 0.1.0 to 0.5.0. Two places also tested `are_all_features_enabled`,
so an unfinalized 0.7.0 would have run without the DDL queue. And each new gate changed a table that 204 source files included, each new message a proto that 297 included.

## Older directories

| Option | Assessment |
|---|---|
| Keep supporting version 5 | Every sender's gate stays forever |
| Accept an older directory at the start | The first restarted server of a running older cluster converts its disk, and can neither join nor roll back |
| **The barrier converts whatever is below the oldest version** | One rule for all later releases too. The server itself still rejects such a directory |

The first plan stopped there. But a converted catalog still has version 5, while every process assumes 6, so entries would have applied with the results of version 5.
Raising the version when the catalog is opened would change the replay of its stored log. So the first leader logs it, and admits no request before that entry has applied.

Then 15 features of version 6 became 5: three that the catalog consults while it replays, and two with which tests produce the older form.
`make_stale_write_rejections` looked like compatibility code, but staged tables need it.

## Gates and protos

A feature is a constant with a version and a name, in its component's header. A simulated release postpones features by name. Nothing lists them all, so no check proves that the names are unique.

| A change to | Source files that recompile, before | After |
|---|---|---|
| A gate | 204 | 1 to 3 |
| Table metadata | 297 | 198 |
| Sequences; catalog changes; catalog reads | 297 | 156; 151; 128 |
| Heartbeats; administration; removed producers; discovery | 297 | 105; 75; 64; 7 |

The later counts are from `ninja -t deps`. They stay high because `catalog.proto` and `server.proto` import most services.

## The one-definition rule

`nm` had shown four classes with several definitions. A scan of the sources found five more names, also between a test and the gateway, and between the Python module and the client.
It needs no build, but relies on the formatting of namespaces, and ignores functions.

## The upgrade test

One test with four rolling restarts of eight processes ran beyond 175 s at a load average of 65. Two parallel ones took 121 s, and both passed against 0.6.0.
They check the histories of old and new native clients and of SQL clients, with transactions and DDL. They run no ingest, backup or fault.
