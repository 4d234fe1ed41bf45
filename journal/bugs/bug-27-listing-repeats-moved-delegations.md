# Bug 27: a listing repeats moved delegations

**Found by** the independent test of a studio's backend. During a drain, `list_delegations` returned a name twice, so attaching to each displaced the server's own handles.

**Cause.** Pages are ordered by number, and a delegation that moves between two reads gets a higher one.

**Fix.** The SDK keeps the last entry of each name. Over HTTP, the parameter `height` reads every page from the state of the first.
Without it the server cannot know whether a predecessor was listed, and skipping successors would omit names.

**Tests.** `watches/listing-repeats-moved-delegations`. It depends on timing. A unit test in `client/src/api/read.rs` checks the removal, and `a_listing_of_delegations_continues_on_the_state_of_its_first_page` the height.
