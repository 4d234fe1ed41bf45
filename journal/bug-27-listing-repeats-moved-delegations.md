# Bug 27: a listing repeats moved delegations

**Found by** the independent test of a studio's backend. During a drain, `list_delegations` returned a name twice, so attaching to each displaced the server's own handles.

**Cause.** Pages are ordered by number, and a delegation that moves between two reads gets a higher one.

**Fix.** The SDK keeps the last entry of each name. A client that pages over HTTP must do the same.
The server cannot: it does not know whether the predecessor was still listed when its page was read, so skipping successors would omit names.
An order by `origin` needs an index that the state lacks, or a scan of all the owner's delegations for each public request.

**Tests.** `studio/listing-repeats-moved-delegations`. It depends on timing. A unit test in `client/src/api/read.rs` checks the removal.
