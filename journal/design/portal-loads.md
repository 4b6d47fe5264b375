# The portal's load on one server

**Problem.** [At full size](../results/full-size-with-views.md), 10,000 portal queries a second collapsed to 126. Every query that no view answers reaches all 60 servers, so one server sees the misses of all six gateways.

**Method.** `bench/server_share.cc` gives one real server, with the 50 million rows that one of `full` leads, the requests of six clients with their own views, and a sixtieth of the writes.

| Change | Reason |
|---|---|
| Each server first returns its probable share of a top N | A slice's load of 83 rows took up to 83 from each of 60 servers |
| An omitted combined lookup is repeated as one plan on that server | Before, one slow server turned each of up to 32 lookups into 60 requests |
| A sample of lookups starts a warm-up of all replicas | Repeating a lookup on followers loaded only the pages of its own value |
