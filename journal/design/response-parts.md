# Responses in parts

## Problem

A server copied a whole response into its socket's queue, in busy periods of 60 to 68 ms, and every later response of that connection waited behind it.

## Options

| Option | Verdict |
|---|---|
| A second connection for large responses | The caller does not know the size in advance |
| Parts, written whenever the socket has little unsent data (`TCP_NOTSENT_LOWAT`) | It bounds only the sender's buffer. A busy gateway has up to 6 MB in each of 60 receive buffers, and a small response waits for its share of all that |
| Parts inside `SocketStream` | The simulator has its own connections, so it would not run the protocol |
| **Parts as RPC frames, with a receipt for each** | Chosen. It bounds all buffers of the path, relays included |

A fixed window of 512 KiB would limit a connection to 10 MB/s at a round trip of 50 ms, so it grows with the least round trip that the connection has seen.

Responses are sent in order of their virtual finish: the bytes sent before their arrival, plus their size. Round robin would finish equal chunks all at once and late, and
the smallest first could starve a large one.

The unsent parts count toward the socket's memory, so a client that stops confirming is disconnected like one that stops reading.

## What remains

Requests are not divided. Writes of one client must keep their order, and the server admits a request's memory as a whole. A receiver reads them
256 KiB at a time, but the sender copies each in one step.
