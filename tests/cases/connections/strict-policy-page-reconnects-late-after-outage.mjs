// The retry delays in docs/reference/connections.md (at most 4.8 s with jitter): a page in Firefox has no network for 90 s.
// Its next transaction must apply within 6 s of the network's return.
// Trigger: its Content-Security-Policy allows only WebSockets to the nodes. With --control it has no policy.
import { runOutageCase } from "../support/browser-outage.mjs";

const pageHeaders = { "content-security-policy": "connect-src 'self' ws://*:*" };
await runOutageCase("firefox", { pageHeaders });
