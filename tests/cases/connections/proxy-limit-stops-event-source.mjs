// docs/reference/http-api.md: a request with `Accept: text/event-stream` gets `overloaded` as a stream, because an EventSource stops
// for good after any status other than 200. Behind a trusted nginx, one address holds `max_connections_per_host` streams
// and opens another, which must get 200. With --control, that one comes from a second address.
import { once } from "node:events";
import { get } from "node:http";
import { text } from "node:stream/consumers";
import { isControl, runCase, runShell } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { PROXY_URL, WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";

const LIMIT = 4;
const ADDRESSES = ["192.0.2.1", "192.0.2.2"];

async function openStream(localAddress) {
  const options = { localAddress, agent: false, headers: { accept: "text/event-stream" } };
  const [response] = await once(get(`${PROXY_URL}/v1/records/watch`, options), "response");
  return response;
}

await runCase(async () => {
  for (const address of ADDRESSES) runShell(`ip address add ${address}/32 dev lo`);
  const cluster = await Cluster.create({ executorCount: 1 });
  const [voter] = cluster.voters;
  editToml(voter.config, (config) => {
    config.trusted_proxies = ["127.0.0.1/32"];
    config.limits = { ...config.limits, max_connections_per_host: LIMIT };
  });
  await cluster.startNodes();
  const header = "proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;";
  await startNginx(
    cluster,
    `location / { proxy_pass ${voter.http}; ${WEBSOCKET_SETTINGS} ${header} }`,
  );
  for (let index = 0; index < LIMIT; index++) {
    const { statusCode } = (await openStream(ADDRESSES[0])).resume();
    if (statusCode !== 200) throw new Error(`stream ${index} got ${statusCode}`);
  }
  const response = await openStream(ADDRESSES[isControl ? 1 : 0]);
  const hasPassed = response.statusCode === 200;
  return {
    hasPassed,
    message: `the stream got ${response.statusCode} ${hasPassed ? "" : await text(response)}`,
  };
});
