// On a budget of 25 writes/s, 200 matches finish while the example payout service is down. It must
// then pay them all. With --control the budget is the default.
import { spawn } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const MATCH_COUNT = 200;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  if (!isControl)
    editToml(cluster.genesisPath, (genesis) => (genesis.parameters.budget.writes_per_s = 25));
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 80_000 });
  const wallets = Array.from({ length: MATCH_COUNT }, (_, index) => `wallet/${index}`);
  await Promise.all(
    wallets.map(async (wallet, index) => {
      const pool = `match/${index}/pool`;
      const game = await client.delegate(`match/${index}`, { keys: [pool] });
      await game.finish(new Transaction().add(pool, 10), wallet);
    }),
  );
  const service = spawn("target/release/examples/payout_service", {
    env: { ...process.env, LEASEHOLD_PROFILE: cluster.profilePath },
    stdio: "inherit",
  });
  await sleep(10_000);
  const { exitCode } = service;
  service.kill("SIGKILL");
  const records = await client.read(wallets);
  const paidCount = wallets.filter((wallet) => records.getInteger(wallet) === 10n).length;
  return {
    hasPassed: paidCount === MATCH_COUNT,
    message: `${paidCount} of ${MATCH_COUNT} winners are paid, and the service's exit code is ${exitCode}`,
  };
});
