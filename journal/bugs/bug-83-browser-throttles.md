# Bug 83: retries triggered the browsers' throttles

- **Found by** the independent test of faults that other systems have reported.
- **Symptom.** Firefox reconnected up to 44 s after an outage. In Chromium, a dead voter delayed a failover by 4.5 s.
- **Cause.** Both browsers delay new WebSockets after failed ones, and the SDK retried about once a second.
- **Fix.** After two failures, an attempt is an HTTP request to the same URL, and a WebSocket follows any response. Longer backoffs would have delayed the reconnect themselves.
- **Cost.** One more request per reconnect after an outage.
- **Tests.** `clients/typescript/test/sockets.test.js`; the cases `connections/browser-reconnects-late-after-outage` and `connections/dead-voter-delays-failover-in-chromium`.
- **With `createSocket`.** Such a page was still throttled. It now gets the same probe, at the URL of its failed WebSockets, unless that varies. The case is `connections/custom-socket-reconnects-late-after-outage`.
- **Isolated pages and error pages.** Nodes now permit every origin to read their 400. An isolated page probes with CORS, and so does any page after a WebSocket has failed in spite of an opaque response. Always doing so would have failed behind every gateway that forwards only upgrades. Behind nginx's 502, Firefox reconnected after 21.7 s before, and after 1.1 s now. The cases are `connections/isolated-page-reconnects-late-after-outage` and `connections/proxy-error-page-delays-browser`.

## Where only WebSockets pass

A page's policy or a gateway can stop every probe. Firefox multiplies its delay with each failure, so frequent attempts were delayed, and rare ones were late by themselves.
But it counts failures by path. These are the times until eight successive refused WebSockets failed in Firefox 153, in milliseconds:

| URL | Times |
|---|---|
| The same | 60, 301, 490, 651, 975, 1474, 2191, 3617 |
| Another query each time | 4, 381, 571, 857, 1282, 1920, 2888, 4316 |
| Another path each time | 11, 3, 3, 5, 2, 7, 8, 2 |

- **Fix.** Without a successful probe, Firefox gets the next of 255 spellings of `v1/socket`, with some letters percent-encoded. The SDK's own backoff still paces the attempts.
  A suffix would have needed new routes in every proxy, whereas nginx decodes a path before it matches it. The plain path is still attempted every 75 s, for a gateway that does not.
- **Other browsers.** Chromium counts the failures of the whole page, so no spelling helps. After a failed probe, one WebSocket of the page is attempted every 20 s instead of each every 75 s, and the others follow its success.
- **Not measured.** Firefox 128 to 152, which get the spellings too, and the 20 s in a real Chromium.
- **Tests.** Two in `sockets.test.js`, and the cases `connections/strict-policy-page-reconnects-late-after-outage` and `connections/upgrade-only-gateway-delays-browser`.
