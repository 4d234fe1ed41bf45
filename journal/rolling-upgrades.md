# Rolling upgrades

Every release up to 0.1.0 stopped all nodes and matches, and locked out the clients of the release before. Three things caused that: the leader built with its own
block version, the state hash covered every map by index, and both handshakes required equal versions.

## Fields of released structs

Rows, receipts and feed events are hashed in their postcard encoding, and `Terms` alone occurs in rows, archived summaries, feed events and answers.

| Option | Why not |
|---|---|
| Frozen copies with conversions, as for state versions 1 and 2 | Those copies have 690 lines. A rolling upgrade must also write the old layouts, so each needs a conversion back, and so does every type that contains one. |
| An encoding that takes the active version as context | Maps store encoded values, and digests are summed as rows change. The activating block would have to rewrite and digest every row. |
| A side table for each field | It serves the state, but not transactions or messages. |
| **An escape in the tag of an `Option` field** | Chosen. Default values take no bytes, so the encoding needs no context and no conversion, and old readers skip unknown fields. A struct without an option, such as the state's header, cannot use it. |

## Who decides a finalization

The leases' ranges are in the state, so the transaction checks them, and a registration after it is refused. The ledger nodes' ranges come from the handshakes, and only the leader
checks them. Recording them in the state would need transactions that nobody signs, and would still be stale after a restart. A node that returns to the old release between the check and the commit stops, and names both versions.

Overlapping ranges are not enough for two peers. A node with 7 to 8 overlaps with one with 6 to 7 while version 6 is active, and as the leader it would activate 7. Both must support the version of the next block.

## The test release

A Cargo feature would have put test-only variants into every exhaustive match and into the pins, and the "old" binary would have decoded the new messages. `tests/upgrade/add_next_version.py` edits a copy of the tree instead.
It uses anchors, because a patch fails on every appended variant. The first build ran Cargo inside the copy, which merged `.cargo/config.toml` with its parent's, doubled the flags, and rebuilt all dependencies in 7 minutes.

The simulator has one build, so its old nodes differ only in their range. It tests the finalization and the activating block under faults, and cannot find a missing rule. The test with two binaries can.

## Errors

Mapping new errors to old ones for each connection is a translation layer, and receipts store errors. So `Error` is frozen with wire version 5, and later errors are `Error::Other`.
