# Bug 471: behind a proxy, one voter of another chain counted as a majority

- **Found by** the independent test of the clients. With four healthy voters, 2 to 7% of the clients lost all their handles.
- **Cause.** The client counted connections, and three of them can reach one node.
- **Fix.** Behind a load balancer it needs 15 incompatible handshakes without a result or a new block in between.
- **Test.** `fails_for_another_chain_only_if_no_connection_reaches_a_quorum`, `connections/proxy-counts-one-foreign-voter-as-majority`.
- **Cost.** After a restore, such a client fails about 1 s later.
