# Bug 420: one player stalled an executor with high channel IDs

- **Found by** the independent test of the guards. 4,000 connections that each opened channel 131,071 paused another match for over 4 s.
- **Cause.** Each connection's table grew to its highest ID, 6 MB, and several scans walked all of it.
- **Fix.** `ChannelTable` indexes only IDs below twice its number of channels, and keeps the others in a map.
- **Rejected.** Refusing high IDs: the protocol allows them, and deferred opens complete in any order.
- **Tests.** `equals_a_map_and_grows_with_the_number_of_channels` and `limits/high-channel-ids-stall-executor`.
- **Cost.** None for the IDs that the SDKs choose.
