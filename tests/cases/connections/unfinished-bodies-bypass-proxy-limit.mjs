// docs/guides/proxy.md, Client addresses: a trusted proxy's connection counts against the client in X-Forwarded-For. nginx forwards
// request bodies unbuffered here, as HAProxy and Caddy do by default. One address starts 100 requests without finishing their
// bodies. The voter must keep at most `max_connections_per_host` of them. With --control, they go to the voter directly.
import { createConnection } from "node:net";
import { isControl, runCase, runShell, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { PROXY_URL, WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";

const [LIMIT, REQUEST_COUNT, CLIENT_ADDRESS] = [5, 100, "192.0.2.1"];
const PARTIAL_REQUEST =
  "POST /v1/records/read HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{";

await runCase(async () => {
  runShell(`ip address add ${CLIENT_ADDRESS}/32 dev lo`);
  const cluster = await Cluster.create({ executorCount: 1 });
  const [voter] = cluster.voters;
  editToml(voter.config, (config) => {
    config.trusted_proxies = ["127.0.0.2/32"];
    config.limits = { ...config.limits, max_connections_per_host: LIMIT };
  });
  await cluster.startNodes();
  await startNginx(
    cluster,
    `location / { proxy_pass ${voter.http}; ${WEBSOCKET_SETTINGS} proxy_bind 127.0.0.2;
      proxy_request_buffering off; proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; }`,
  );
  const { port } = new URL(isControl ? voter.http : PROXY_URL);
  for (let index = 0; index < REQUEST_COUNT; index++)
    createConnection({ host: "127.0.0.1", port, localAddress: CLIENT_ADDRESS })
      .on("error", () => {})
      .write(PARTIAL_REQUEST);
  await sleep(3000);
  const filter = `sport = :${new URL(voter.http).port} and not dst 127.0.0.1`;
  const connectionCount = Number(runShell(`ss -Htn state established '( ${filter} )' | wc -l`));
  if (connectionCount === 0) throw new Error("no request has reached the voter");
  return {
    hasPassed: connectionCount <= LIMIT,
    message: `the voter keeps ${connectionCount} connections of one client, with a limit of ${LIMIT}`,
  };
});
