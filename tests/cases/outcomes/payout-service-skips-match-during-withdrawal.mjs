// The example payout service pays each finished match once. Two matches finish while it is stopped, and it
// starts while its principal lacks the prefix of the pools, and then that of the wallets. Both permissions return.
// With --control nothing is withdrawn.
import { spawn } from "node:child_process";
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const game = await cluster.createPrincipal(
    "game",
    "write:match/",
    "write:wallet/",
    "write:payout/",
  );
  const changePrefix = (action, prefix) =>
    isControl || cluster.runCommand("admin", "principal", action, "game", `write:${prefix}`);
  const readInteger = async (key) => (await game.read([key])).getInteger(key);
  const violations = [];
  for (const [index, prefix] of ["match/", "wallet/"].entries()) {
    const [pool, wallet] = [`match/${index}/pool`, `wallet/${index}`];
    const cursor = await readInteger("payout/cursor");
    const match = await game.delegate(`match/${index}`, { keys: [pool] });
    await match.finish(new Transaction().add(pool, 10), wallet);
    await changePrefix("withdraw", prefix);
    const service = spawn("target/release/examples/payout_service", {
      env: { ...process.env, LEASEHOLD_PROFILE: cluster.getProfilePath("game") },
      stdio: "inherit",
    });
    try {
      await sleep(3000);
      await changePrefix("grant", prefix);
      const isDone = async () =>
        service.exitCode !== null || (await readInteger("payout/cursor")) > cursor;
      await waitUntil("the service has handled the outcome", 20_000, isDone);
    } finally {
      service.kill("SIGKILL");
    }
    const balance = await readInteger(wallet);
    if (balance !== 10n)
      violations.push(`after a withdrawal of ${prefix}, ${wallet} has ${balance} of 10`);
  }
  return createVerdict(violations, "the payout service pays every match");
});
