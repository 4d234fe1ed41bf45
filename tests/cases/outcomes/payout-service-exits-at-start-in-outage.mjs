// The example payout service starts while all voters are down for 35 s, as after a reboot. It must
// pay the finished match once the ledger is back. With --control the outage lasts 5 s.
import { spawn } from "node:child_process";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const transaction = new Transaction().add("match/pool", 10);
  const game = await client.delegate("match", { keys: ["match/pool"], transaction });
  await game.finish(new Transaction(), "wallet/ann");
  const voters = cluster.nodes.filter(({ role }) => role === "ledger");
  for (const { name } of voters) cluster.signalNode(name, "SIGKILL");
  const service = spawn("target/release/examples/payout_service", {
    env: { ...process.env, LEASEHOLD_PROFILE: cluster.profilePath },
    stdio: "inherit",
  });
  process.on("exit", () => service.kill("SIGKILL"));
  await sleep(isControl ? 5000 : 35_000);
  for (const { name } of voters) cluster.startNode(name);
  const readBalance = async () => (await client.read(["wallet/ann"])).getInteger("wallet/ann");
  await readBalance();
  await waitUntil("the payment", 10_000, async () => (await readBalance()) === 10n).catch(() => {});
  const balance = await readBalance();
  return {
    hasPassed: balance === 10n,
    message: `the winner has ${balance} of 10, and the service's exit code is ${service.exitCode}`,
  };
});
