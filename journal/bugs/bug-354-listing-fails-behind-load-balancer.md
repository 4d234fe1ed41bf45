# Bug 354: a paused listing failed behind a load balancer

- **Found by** an independent test of the proxy: 5 of 12 SDK listings and the HTTP one got `gap` after a pause of 25 s.
- **Cause.** Only the node of the first page retains the state, and a client with one URL cannot choose its node.
- **Fix.** A node that lacks the state sends the query and its token to the other ledger nodes in its configuration, and returns the first answer. A reserved request ID stops a second hop, so no format changes. A node forwards 16 pages at once, and a connection one.
- **Unreachable peers** count as lacking the state after 800 ms. Otherwise one dead node would turn every `gap` into a timeout.
- **Rejected.** Keeping the SDK's connection open does not help HTTP. Retaining the state on all nodes multiplies its memory.
- **Tests.** The cases `connections/listing-fails-behind-load-balancer` and `connections/listing-continues-on-any-node`.
