// The retry delays in docs/reference/connections.md (at most 4.8 s with jitter): a page in Firefox cannot reach any node for 90 s.
// Its next transaction must apply within 6 s of their return. It takes 1.7 minutes.
// Trigger: it uses a gateway that forwards only WebSocket upgrades. With --control it has no gateway.
import { runOutageCase } from "../support/browser-outage.mjs";
import { NGINX_GROUP_ID, PROXY_URL, routeExecutors, startNginx } from "../support/nginx.mjs";

async function startProxy(cluster) {
  const condition = 'if ($http_upgrade = "") { return 404; }';
  const locations = routeExecutors(cluster).replaceAll("{ proxy_pass", `{ ${condition} proxy_pass`);
  await startNginx(cluster, locations);
  const outageRule = `meta skgid ${NGINX_GROUP_ID} tcp sport != ${new URL(PROXY_URL).port} reject with tcp reset`;
  return { ledgerUrls: [PROXY_URL], outageRule };
}

await runOutageCase("firefox", { startProxy });
