# Twelve machines

Two questions remain after the runs on one machine.

1. Does a large distributed join get faster with more machines? On one machine, more servers share the same cores and have no network between them.
2. How many dashboard and portal queries per second does a server of production's size complete? Every query reaches every server, so this bounds `full`.
   A server of `full` has 150 replicas and 11 GB, which one machine's disk holds for only three servers, all with the same tablets.

Twelve tablet servers are the fewest that answer the first. With a fifth of the rows, tablets and writes of `full`, they also answer the second.
