# Bug 83: retries triggered the browsers' throttles

- **Found by** the independent test of faults that other systems have reported.
- **Symptom.** Firefox reconnected up to 44 s after an outage. In Chromium, a dead voter delayed a failover by 4.5 s.
- **Cause.** Both browsers delay new WebSockets after failed ones, and the SDK retried about once a second.
- **Fix.** After two failures, an attempt is an HTTP request to the same URL, and a WebSocket follows any response. Longer backoffs would have delayed the reconnect themselves.
- **Cost.** One more request per reconnect after an outage. A page that forbids the request keeps the former behavior, as does one behind a proxy that answers for a dead server.
- **Tests.** `clients/typescript/test/sockets.test.js`; the cases `connections/browser-reconnects-late-after-outage` and `connections/dead-voter-delays-failover-in-chromium`.
- **With `createSocket`.** Such a page was still throttled. It now gets the same probe, at the URL of its failed WebSockets, unless that varies. The case is `connections/custom-socket-reconnects-late-after-outage`.

## Open

| Page | Why the SDK cannot tell when the server is back |
|---|---|
| Its policy allows only WebSockets | They are its only signal. Firefox multiplies its delay with each failure, and forgets failures only after a minute without one. So frequent attempts are delayed by Firefox, and rare ones are late by themselves. |
| It is cross-origin isolated, or a proxy answers for the dead server | It needs a CORS response that it can read. Executors send none. A proxy that forwards only upgrades would fail every such probe, and each reconnect would then take 75 s, which is worse than the throttle. |

The case `connections/isolated-page-reconnects-late-after-outage` shows an isolated page.
