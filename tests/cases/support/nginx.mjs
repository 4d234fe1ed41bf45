/** Runs nginx in front of a cluster. NGINX names the program. */
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { waitUntil } from "./case.mjs";
import { editToml } from "./cluster.mjs";
import { requestJson } from "./http.mjs";

export const PROXY_URL = "http://127.0.0.1:8088";
/** The settings that nginx documents for WebSocket. */
export const WEBSOCKET_SETTINGS =
  "proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $connection_upgrade;";

/** nft recognizes its sockets by this. */
export const NGINX_GROUP_ID = 62001;

/** `directives` are those of the `http` block. All other settings that affect a request are the defaults. */
export const formatNginxConfig = (directives) =>
  `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
  http {
    access_log off;
    ${["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${name};`).join(" ")}
    ${directives}
  }`;

/** `locations` are the directives of the one server. `upstreams` add to `voters`, which has all five. Returns the process. */
export async function startNginx(cluster, locations, upstreams = "") {
  const program = process.env.NGINX ?? "nginx";
  if (spawnSync(program, ["-v"]).status !== 0)
    throw new Error(`cannot run ${program}: install nginx, or set NGINX`);
  const directory = `${cluster.directory}/nginx`;
  fs.mkdirSync(directory);
  fs.writeFileSync(
    `${directory}/nginx.conf`,
    formatNginxConfig(`map $http_upgrade $connection_upgrade { default upgrade; "" close; }
      upstream voters { ${cluster.voters.map((voter) => `server ${new URL(voter.http).host};`).join(" ")} } ${upstreams}
      server { listen ${new URL(PROXY_URL).host}; location = /proxy-health { return 200; } ${locations} }`),
  );
  const child = cluster.spawnProcess(
    [program, "-p", directory, "-c", "nginx.conf", "-e", "stderr"],
    `${cluster.directory}/logs/nginx.log`,
    { gid: NGINX_GROUP_ID },
  );
  await waitUntil(
    "nginx",
    10000,
    async () => (await requestJson(`${PROXY_URL}/proxy-health`)).status === 200,
  );
  return child;
}

/** Gives each executor of a stopped `cluster` a path, and returns the locations for them and the voters. */
export function routeExecutors(cluster) {
  for (const executor of cluster.executors)
    editToml(executor.config, (config) => (config.public_address = "/executors/{name}"));
  const locations = cluster.executors.map(
    ({ name, address }) => `location /executors/${name}/ { proxy_pass http://${address}; }`,
  );
  return `${WEBSOCKET_SETTINGS} ${locations.join(" ")} location / { proxy_pass http://voters; }`;
}
