# Bug 306: a client with one load balancer's URL cannot write

**Cause.** A leader hint is a node's index, which the client took as an index into its own list.

**Fix.** A client with fewer than five URLs, or whose connection reports another index than its own, treats its connections as anonymous, and lets the node that it has reached relay its transactions. That also covers a list in the wrong order. See [the design](../proxy.md).

**Tests.** `connections/one-load-balancer-url`, `client-core/tests/core/balancer.rs`, and the simulator's `--balancer`.
