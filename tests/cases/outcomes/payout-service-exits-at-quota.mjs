// docs/reference/rust-sdk.md: the example payout service repeats its round after a refusal.
// Trigger: its principal is at its quota for 4 s, so no new wallet fits. With --control it has room.
import { spawn } from "node:child_process";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const game = await owner.delegate("match", { keys: ["match/pool"] });
  await game.finish(new Transaction().add("match/pool", 10), "wallet/ann");
  if (!isControl) await cluster.runCommand("admin", "quota", "client", "1");
  const service = spawn("target/release/examples/payout_service", {
    env: { ...process.env, LEASEHOLD_PROFILE: cluster.getProfilePath("client") },
    stdio: "inherit",
  });
  await sleep(4000);
  await cluster.runCommand("admin", "quota", "client", "default");
  const readBalance = async () => (await owner.read(["wallet/ann"])).getInteger("wallet/ann");
  const deadline = Date.now() + 30_000;
  while (service.exitCode === null && (await readBalance()) !== 10n && Date.now() < deadline)
    await sleep(200);
  const [{ exitCode }, balance] = [service, await readBalance()];
  service.kill("SIGKILL");
  return createVerdict(
    balance === 10n ? [] : [`the wallet has ${balance}, and the exit code is ${exitCode}`],
    "the winner is paid",
  );
});
