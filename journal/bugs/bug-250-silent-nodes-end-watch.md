# Bug 250: five silent nodes in a row ended a watch with `gap`

- **Found by** the independent test of clients. The fix of bug 53 caused it, so no release has it.
- **Symptom.** With six read replicas paused and all voters healthy, 6 to 10 of 40 watches ended with `gap`.
- **Cause.** A watch tried one node per timeout, in index order, and the timeout doubles to 4.8 s. Five nodes took longer than the 40 retained blocks.
- **Fix.** At a watch's second timeout in a row, every node without a watch becomes suspect, and so is probed with a linearizable read. The third timeout then
  moves the watch to a node that answered, 8.4 s after its last block. That also skips nodes that answer the client but have lost the leader. The doubling is unchanged.
- **Cost.** After two timeouts the client has a connection to every node, until its last watch ends. Probing at the first would do that after every short pause.
- **Tests.** `moves_a_watch_past_any_number_of_failed_nodes_within_the_retained_blocks`, and the case `watches/silent-replicas-end-watch-with-gap`.
