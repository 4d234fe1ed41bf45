// The example payout service pays each finished match once. While it waits for an outcome, an
// administrator grants its principal the prefix of a new season, whose first match then finishes. A second
// match follows. With --control the grant precedes the service's start.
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
  const prefixes = ["season-1/", "wallet/", "payout/"];
  const game = await cluster.createPrincipal("game", ...prefixes.map((it) => `write:${it}`));
  const grantPrefix = () =>
    cluster.runCommand("admin", "principal", "grant", "game", "write:season-2/");
  const readInteger = async (key) => (await game.read([key])).getInteger(key);
  const playMatch = async (name, winner) => {
    const cursor = await readInteger("payout/cursor");
    const match = await game.delegate(name, { keys: [`${name}/pool`] });
    await match.finish(new Transaction().add(`${name}/pool`, 10), winner);
    const hasAdvanced = async () => (await readInteger("payout/cursor")) > cursor;
    await waitUntil("the service has handled the outcome", 20_000, hasAdvanced);
  };

  if (isControl) await grantPrefix();
  const service = spawn("target/release/examples/payout_service", {
    env: { ...process.env, LEASEHOLD_PROFILE: cluster.getProfilePath("game") },
    stdio: "inherit",
  });
  try {
    await playMatch("season-1/1", "wallet/ann");
    await sleep(2000);
    if (!isControl) await grantPrefix();
    await sleep(2000);
    await playMatch("season-2/1", "wallet/bob");
    await playMatch("season-2/2", "wallet/cy");
  } finally {
    service.kill("SIGKILL");
  }
  const violations = [];
  for (const wallet of ["wallet/ann", "wallet/bob", "wallet/cy"]) {
    const balance = await readInteger(wallet);
    if (balance !== 10n)
      violations.push(`the cursor has passed all matches, and ${wallet} has ${balance} of 10`);
  }
  return createVerdict(violations, "the payout service pays every match");
});
