// docs/guarantees.md, Listings: a node that lacks the state of a listing gets its page from the node of the first page. After
// the recent states have expired, each voter must give the same second page, with private records only for the token. That
// holds while another voter is paused. Once the first node has died, the listing fails with `gap`.
import { isDeepStrictEqual } from "node:util";
import { Transaction, createVerdict, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const KEYS = ["game/a", "game/b", "game/hand/c"];
const PAUSE_MS = 20_000;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const transaction = new Transaction();
  for (const key of KEYS) transaction.put(key, "old");
  await client.write(transaction);
  const game = await client.delegate("game", { keys: KEYS, privatePrefixes: ["game/hand/"] });
  const token = game.issueToken(1, { readable: KEYS });
  const readPage = async (voter, parameters, token) => {
    const response = await fetch(`${voter.http}/v1/records/list?prefix=game/&${parameters}`, {
      headers: token ? { authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(10_000),
    });
    return response.json();
  };
  const leader = await cluster.waitForLeader();
  const [holder, paused, reader] = cluster.voters.filter(({ name }) => name !== leader.name);
  const { height } = await readPage(holder, "limit=1", token);
  await client.write(new Transaction().put("game/later", "new"));
  await sleep(PAUSE_MS);

  const violations = [];
  const checkPage = async (voter, token, expected) => {
    const page = await readPage(voter, `height=${height}&after=${KEYS[0]}`, token);
    const actual = page.error?.code ?? page.records.map(({ key }) => key);
    if (!isDeepStrictEqual(actual, expected))
      violations.push(`${voter.name} gave ${JSON.stringify(page)}, expected ${expected}`);
  };
  for (const voter of cluster.voters) {
    await checkPage(voter, token, KEYS.slice(1));
    await checkPage(voter, undefined, KEYS.slice(1, 2));
  }
  cluster.signalNode(paused, "SIGSTOP");
  await checkPage(reader, token, KEYS.slice(1));
  await cluster.stopNode(holder);
  await checkPage(reader, token, "gap");
  cluster.signalNode(paused, "SIGCONT");
  return createVerdict(violations, "every voter gave the page while a node had its state");
});
