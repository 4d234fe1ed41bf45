// The retry delays in docs/reference/connections.md (at most 4.8 s with jitter): a page in Firefox has no network for 90 s.
// Its next transaction must apply within 6 s of the network's return. It takes 1.7 minutes.
// Trigger: the page is cross-origin isolated. With --control it is not.
import { runOutageCase } from "../support/browser-outage.mjs";

const pageHeaders = {
  "cross-origin-opener-policy": "same-origin",
  "cross-origin-embedder-policy": "require-corp",
};
await runOutageCase("firefox", { pageHeaders });
