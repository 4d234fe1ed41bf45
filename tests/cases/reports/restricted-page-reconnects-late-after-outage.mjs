// The retry delays in docs/connections.md (at most 4.8 s with jitter): a page in Firefox has no network for 90 s.
// Its next transaction must apply within 6 s of the network's return.
// Trigger: its content security policy allows only WebSockets to the nodes. With --control it has none.
/* global document -- Defined in the page. */
import { runOutageCase } from "../support/browser-outage.mjs";

await runOutageCase("firefox", (evaluate) =>
  evaluate(() => {
    const policy = { httpEquiv: "Content-Security-Policy", content: "connect-src 'self' ws:" };
    document.head.append(Object.assign(document.createElement("meta"), policy));
  }),
);
