// The example payout service trusts a result that a player reports. In one run the result names the service's
// cursor, and in another a temporary record of a live match. Every other match must still be paid once.
// With --control the result names a wallet.
import { spawn } from "node:child_process";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const HONEST_MATCH_COUNT = 5;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const service = "target/release/examples/payout_service";
  const runService = async () => {
    const child = spawn(service, {
      env: { ...process.env, LEASEHOLD_PROFILE: cluster.profilePath },
      stdio: "inherit",
    });
    await sleep(3000);
    child.kill("SIGKILL");
  };
  const playMatch = async (name, result) => {
    const pool = `${name}/pool`;
    const game = await client.delegate(name, {
      keys: [pool],
      transaction: new Transaction().add(pool, 3),
    });
    const player = await client.join(game.issueToken(1, { mayFinish: true }));
    await player.finish(new Transaction(), result);
  };
  await client.delegate("live", { temporary: ["live/"] });
  const unpaidCounts = [];
  for (const [round, result] of ["payout/cursor", "live/unit"].entries()) {
    await playMatch(`round/${round}/first`, isControl ? "wallet/first" : result);
    await runService();
    const wallets = Array.from(
      { length: HONEST_MATCH_COUNT },
      (_, index) => `wallet/${round}/${index}`,
    );
    await Promise.all(wallets.map((wallet, index) => playMatch(`round/${round}/${index}`, wallet)));
    await runService();
    const records = await client.read(wallets);
    unpaidCounts.push(wallets.filter((wallet) => records.getInteger(wallet) !== 3n).length);
    console.log(
      `after the result "${isControl ? "wallet/first" : result}", ${unpaidCounts.at(-1)} of ${HONEST_MATCH_COUNT} later matches are unpaid`,
    );
  }
  return {
    hasPassed: unpaidCounts.every((count) => count === 0),
    message: `${unpaidCounts.join(" and ")} matches are unpaid`,
  };
});
