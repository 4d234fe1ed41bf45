# Bug 297: `wss://` ledger URLs reach executors without TLS

**Cause.** The scheme for executors was chosen by the prefix `https:` of the first URL, so `wss:` and `HTTPS:` both gave `ws:`.

**Fix.** `SocketUrls` parses all URLs when the client is created. It refuses another scheme, and a mix of secure and plain ones.

**Tests.** `connections/wss-urls-reach-executors-without-tls`, and `setup.test.js`.
