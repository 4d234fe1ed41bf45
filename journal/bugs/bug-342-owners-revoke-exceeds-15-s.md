# Bug 342: an owner's revoke took over 15 s

- **Found by** an independent test: up to 16.4 s with a standby and syncs of 3 to 4 s, and 20.7 s across repeated outages.
- **Causes.** The deadline waited for the executor's demand to show that it had seen the revoke, which a slow link delayed beyond the block.
  And every new leader spared the revoke for 3 s, so shorter terms left it to its 15 blocks.
- **Fix.** The self-fence covers an unseen revoke a TTL after its arrival, and the graces of all terms share [one budget](../revoke-budget.md).
- **Tests.** `ends_a_revoke_between_a_ttl_and_15_s_after_its_arrival_with_blocks_of_up_to_4500_ms`, `repeated_elections_do_not_extend_an_owners_revoke_beyond_15_s`,
  `moves_the_self_fence_only_after_the_other_events_of_the_block`, and the cases `revokes/slow-blocks-delay-revoke-of-protected-match` and `revokes/repeated-outages-delay-owners-revoke`.
