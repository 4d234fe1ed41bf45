// docs/reference/rust-sdk.md: the documented payout service continues "after a refusal or an outage".
// The five voters are stopped with SIGTERM for 35 s while matches finish. With --control, for 5 s.
import { spawn } from "node:child_process";
import { resolve } from "node:path";
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 120;
const OUTAGE_MS = isControl ? 5000 : 35_000;
const servicePath = resolve("target/release/examples/payout_service");

const PASS_MESSAGE = `all ${MATCH_COUNT} winners are paid after the outage`;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/sponsor", 10 * MATCH_COUNT));
  const winners = Array.from({ length: MATCH_COUNT }, (_, index) => `wallet/${index}`);
  const games = await Promise.all(
    winners.map((_, index) => {
      const pool = `match/${index}/pool`;
      return client.delegate(`match/${index}`, {
        keys: [pool],
        fees: [{ source: "wallet/sponsor", target: pool, amount: 10 }],
      });
    }),
  );
  const env = { ...process.env, LEASEHOLD_PROFILE: cluster.profilePath };
  const service = spawn(servicePath, [], { env, stdio: ["ignore", "ignore", "pipe"] });
  process.on("exit", () => service.kill("SIGKILL"));
  let errorText = "";
  service.stderr.on("data", (chunk) => (errorText += chunk));
  const finishes = games.map((game, index) =>
    sleep(50 * index).then(() => game.finish(new Transaction(), winners[index])),
  );
  await sleep(2500);
  // 100 ms after a block, the service's next write is queued on the leader.
  await client.write(new Transaction().put("marker", "1"));
  await sleep(100);
  const voters = cluster.nodes.filter(({ name }) => name.startsWith("ledger"));
  for (const { name } of voters) cluster.signalNode(name, "SIGTERM");
  await sleep(OUTAGE_MS);
  for (const { name } of voters) cluster.startNode(name);
  await Promise.all(finishes);
  let paidCount = 0;
  await waitUntil("all payments", 8000, async () => {
    const records = await client.read(winners);
    paidCount = winners.filter((winner) => records.getInteger(winner) === 10n).length;
    return paidCount === MATCH_COUNT;
  }).catch(() => {});
  if (paidCount === MATCH_COUNT) return createVerdict([], PASS_MESSAGE);
  return createVerdict(
    [
      `${paidCount} of ${MATCH_COUNT} winners are paid, and the service's exit code is ${service.exitCode}: ${errorText.trim()}`,
    ],
    PASS_MESSAGE,
  );
});
