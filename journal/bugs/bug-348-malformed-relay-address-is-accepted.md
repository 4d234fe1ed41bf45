# Bug 348: malformed `relays` were accepted

- **Found by** an independent test of the relays.
- **Cause.** Only the Rust loader of profiles checked them.
- **Fix.** `Core::set_relays` checks them for every SDK.
- **Tests.** `accepts_only_an_address_a_url_or_a_path`, and the case `relays/malformed-relay-address-is-accepted`.
