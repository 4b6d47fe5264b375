# The main job at full size, with takeovers and client views

**Questions.** Does a takeover beat the slowest of 60 real machines, whose stalls no model here knows? Do views in the gateways and shared rounds carry 2,000 dashboard and 20,000 portal
queries a second on 3 billion rows, and what saturates first? What do a lost machine, a lost rack and heavy queries cost now? How long does the load take?
One machine cannot answer these: 60 servers need more than its 32 cores for the writes alone at these rates, and its processes do not stall independently. Each request waits for all servers, so
the smallest cluster that answers them is production's 60.
