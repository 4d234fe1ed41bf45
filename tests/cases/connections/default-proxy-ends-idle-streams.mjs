// nginx has its default buffering and timeouts. An event must arrive at once. An event stream and an idle player's
// connection must outlast the 60 s for which nginx accepts silence, while the ledger is down. It takes 1.2 minutes.
// Without the settings for WebSocket, requests must work, and a client's error must name those settings.
import {
  Transaction,
  createVerdict,
  loadProfile,
  pollUntil,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";
import { PROXY_URL, WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";

const OUTAGE_MS = 65_000;
const DEFAULT_URL = `${PROXY_URL}/default`;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const [executor] = cluster.executors;
  editToml(executor.config, (config) => (config.public_address = `${PROXY_URL}/executor`));
  await cluster.startNodes();
  await startNginx(
    cluster,
    `location /default/ { proxy_pass ${cluster.voters[0].http}/; }
    location /executor/ { proxy_pass http://${executor.address}; ${WEBSOCKET_SETTINGS} }`,
  );
  const violations = [];
  for (const path of ["/", "/dashboard.js", "/v1/records?key=a"]) {
    const { status } = await requestJson(DEFAULT_URL + path, 10_000);
    if (status !== 200) violations.push(`${path} answered ${status}`);
  }
  editToml(cluster.getProfilePath("admin"), (profile) => {
    for (const key of ["voters", "replicas", "http"]) delete profile[key];
    profile.url = DEFAULT_URL;
  });
  const { output } = await cluster.tryCommand("admin", "get", "a", "--timeout", "2s");
  if (!output.includes("Upgrade and Connection")) violations.push(`the error is "${output}"`);

  let [events, hasEnded, socketCount] = ["", false, 0];
  const response = await fetch(`${DEFAULT_URL}/v1/records/watch?prefix=key/`);
  const sink = new WritableStream({ write: (text) => void (events += text) });
  void response.body
    .pipeThrough(new TextDecoderStream())
    .pipeTo(sink)
    .catch(() => {})
    .then(() => (hasEnded = true));
  const { createSocket } = await loadProfile(cluster.profilePath);
  const client = await cluster.connect({
    createSocket: (url) => {
      socketCount += url.startsWith(PROXY_URL.replace("http", "ws"));
      return createSocket(url);
    },
  });
  const game = await client.delegate("match", { keys: ["score"] });
  await client.write(new Transaction().put("key/first", "1"));
  if (!(await pollUntil(3000, () => events.includes("key/first"))))
    violations.push("an event was not delivered within 3 s");

  for (const voter of cluster.voters.slice(1, 4)) cluster.signalNode(voter, "SIGSTOP");
  await sleep(OUTAGE_MS);
  for (const voter of cluster.voters.slice(1, 4)) cluster.signalNode(voter, "SIGCONT");
  await client.write(new Transaction().put("key/second", "2"));
  await game.apply(new Transaction().add("score", 1));
  if (!(await pollUntil(10_000, () => events.includes("key/second"))))
    violations.push(`the stream ${hasEnded ? "ended" : "stalled"} in the outage`);
  if (socketCount !== 1) violations.push(`the player opened ${socketCount} connections`);
  return createVerdict(violations, "the stream and the connection outlasted the outage");
});
