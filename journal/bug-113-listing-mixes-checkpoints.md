# Bug 113: a listing of several pages mixes one delegation's checkpoints

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** With no fault, 5,000 wallets, two of which a match transfers between. `leasehold list` and `listRecords` sum to 5,000,000,008 of 5,000,000,000.
- **Cause.** Each page is a new read at the latest height: crates/cli/src/client/records.rs (`list_records`), client-ffi/src/calls/client.rs (`create_listing`); `Query::ListRecords` has no height.
- **Open.** Fix idea, untried: read every page at the height of the first.
- **Test.** The case `clients/listing-mixes-checkpoints`.
