# Bug 83: retries triggered the browsers' throttles

- **Found by** the independent test of faults that other systems have reported.
- **Symptom.** Firefox reconnected up to 44 s after an outage. In Chromium, a dead voter delayed a failover by 4.5 s.
- **Cause.** Both browsers delay new WebSockets after failed ones, and the SDK retried about once a second.
- **Fix.** After two failures, an attempt is an HTTP request to the same URL, and a WebSocket follows any response. Longer backoffs would have delayed the reconnect themselves.
- **Cost.** One more request per reconnect after an outage. A page that forbids the request keeps the former behavior, as does one behind a proxy that answers for a dead server.
- **Tests.** `clients/typescript/test/sockets.test.js`; the cases `reports/browser-reconnects-late-after-outage` and `reports/dead-voter-delays-failover-in-chromium`.
- **Open.** A page that passes `createSocket` is still throttled. The case `reports/custom-socket-reconnects-late-after-outage` shows it.
