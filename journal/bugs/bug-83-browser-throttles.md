# Bug 83: retries triggered the browsers' throttles

- **Found by** the independent test of faults that other systems have reported.
- **Symptom.** Firefox reconnected up to 44 s after an outage. In Chromium, a dead voter delayed a failover by 4.5 s.
- **Cause.** Both browsers delay new WebSockets after failed ones, and the SDK retried about once a second.
- **Fix.** After two failures, an attempt is an HTTP request to the same URL, and a WebSocket follows any response. Longer backoffs would have delayed the reconnect themselves.
- **Cost.** One more request per reconnect after an outage. A page that forbids the request keeps the former behavior.
- **Tests.** `clients/typescript/test/sockets.test.js`; the cases `connections/browser-reconnects-late-after-outage` and `connections/dead-voter-delays-failover-in-chromium`.
- **With `createSocket`.** Such a page was still throttled. It now gets the same probe, at the URL of its failed WebSockets, unless that varies. The case is `connections/custom-socket-reconnects-late-after-outage`.
- **Isolated pages and error pages.** Nodes now permit every origin to read their 400. An isolated page probes with CORS, and so does any page after a WebSocket has failed in spite of an opaque response. Always doing so would have failed behind every gateway that forwards only upgrades. Such a gateway still costs up to 75 s on an isolated page, or if it refuses upgrades for a dead server. Behind nginx's 502, Firefox reconnected after 21.7 s before, and after 1.1 s now. The cases are `connections/isolated-page-reconnects-late-after-outage` and `connections/proxy-error-page-delays-browser`.

## Open

If a page's policy allows only WebSockets, they are its only signal. Firefox multiplies its delay with each failure, and forgets failures only after a minute without one. So frequent attempts are delayed by Firefox, and rare ones are late by themselves.
The case is `connections/strict-policy-page-reconnects-late-after-outage`.
