// docs/guarantees.md, Listings: the node of the first page keeps its state for 10 minutes, and a listing fails only once no
// node has it. Twelve Node clients and one HTTP client each read a first page at another height, pause for 25 s, and read on.
// They have one URL, of an nginx that picks a random voter. All must finish. With --control, they name the voters.
import { Transaction, createVerdict, isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";
import { PROXY_URL, WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";

const [CLIENT_COUNT, RECORD_COUNT, PAUSE_MS] = [12, 1500, 25_000];

async function listWithSdk(client) {
  let pageCount = 0;
  for await (const page of client.listRecords("item/"))
    if (page && ++pageCount === 1) await sleep(PAUSE_MS);
  if (pageCount < 2) throw new Error("the listing had one page");
}

async function listWithHttp(baseUrl) {
  const url = `${baseUrl}/v1/records/list?prefix=item/&limit=500`;
  let { body } = await requestJson(url, 10_000);
  const { height } = body;
  await sleep(PAUSE_MS);
  while (body.has_more) {
    const after = body.records.at(-1).key;
    ({ body } = await requestJson(`${url}&height=${height}&after=${after}`, 10_000));
    if (body.error) throw Object.assign(new Error(body.error.message), body.error);
  }
}

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  // Other clients' requests make nginx's rotation random for any one client.
  const servers = cluster.voters.map(({ http }) => `server ${new URL(http).host};`).join(" ");
  await startNginx(
    cluster,
    `location / { proxy_pass http://random_voters; ${WEBSOCKET_SETTINGS} }`,
    `upstream random_voters { random; ${servers} }`,
  );
  const writer = await cluster.connect();
  for (let first = 0; first < RECORD_COUNT; first += 100) {
    const transaction = new Transaction();
    for (let index = first; index < first + 100; index++) transaction.put(`item/${index}`, "value");
    await writer.write(transaction);
  }
  const ledgerUrls = isControl ? cluster.voters.map(({ http }) => http) : [PROXY_URL];
  const violations = [];
  const recordFailure = (name) => (error) => {
    if (error.code !== "gap") throw error;
    log(name, error.message);
    violations.push(`${name} got gap`);
  };
  const listings = [listWithHttp(ledgerUrls[0]).catch(recordFailure("HTTP"))];
  for (let index = 0; index < CLIENT_COUNT; index++) {
    await sleep(900);
    const client = await cluster.connect({ ledgerUrls });
    listings.push(listWithSdk(client).catch(recordFailure(`client ${index}`)));
  }
  await Promise.all(listings);
  return createVerdict(violations, "every listing finished");
});
