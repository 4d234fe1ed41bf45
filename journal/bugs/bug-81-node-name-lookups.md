# Bug 81: Node's defaults blocked a client

- **Found by** the independent test of faults that other systems have reported.
- **Symptom.** One voter's unresolvable name blocked all connections, and a dual-stack name 300 ms away was never reached.
- **Cause.** Each retry started another lookup, and Node runs two at a time. It also abandons every address but the last after 250 ms.
- **Fix.** A host has one lookup in flight, and its last addresses replace a slow or failed one. After failed connections, the time per address cycles through 0.25, 1 and 2.5 s. Two names whose lookups hang at once can still delay the first lookup of another.
- **Tests.** `clients/typescript/test/sockets.test.js`; the cases `connections/one-unresolvable-name-blocks-node-client` and `connections/distant-node-client-cannot-connect-to-dual-stack-name`.
