# Bug 113: a listing of several pages mixed one delegation's checkpoints

- **Found by** the independent test of the SDKs and the HTTP API.
- **Symptom.** With no fault, 5,000 wallets, two of which a match transfers between. `leasehold list` and `listRecords` summed to 5,000,000,008 of 5,000,000,000.
- **Cause.** Each page was a new read at the latest height.
- **Fix.** Later pages name the first one's height (`Consistency::AtHeight`). A node answers from its retained blocks, or from the states that it keeps for listings in progress. The SDK asks the other nodes before it reports `gap`.
- **Cost.** A kept state holds the earlier versions of the records that change meanwhile. A listing that pauses for over 10 minutes fails with `gap`, as can one that pauses for over 16 s while many others start. Rust and HTTP callers, who request each page themselves, must pass the height.
- **What failed.** At first every node that served a page kept up to 8 states. The independent review of the fixes showed that completed listings then exceeded a node's memory bound. See [bug 156](bug-156-listings-exhaust-ledger-memory.md).
- **Tests.** `a_listing_continues_on_the_state_of_its_first_page_until_it_is_idle` in `ledger-core`; the case `watches/listing-mixes-checkpoints`.
