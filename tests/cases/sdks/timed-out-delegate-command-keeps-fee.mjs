// A timed-out `delegate` that is not repeated within 15 s is abandoned and refunded (PAY-3).
// `leasehold delegate --fee` without `--name` times out before its block commits. Its error must have the generated name,
// with which a script can repeat it, or else the fee must return. With --control an SDK's call times out instead.
import { Transaction, isControl, pollUntil, runCase, settle, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const server = await cluster.connect({ timeoutMs: 1000 });
  await client.write(new Transaction().add("wallet", 100));
  await server.write(new Transaction().put("warm-up", "1")).catch(() => {});
  const leader = await cluster.waitForLeader();
  const followers = cluster.voters.filter((voter) => voter !== leader).slice(0, 3);
  const pause = Promise.all(followers.map((voter) => cluster.pauseNode(voter, 1500)));
  const fees = [{ source: "wallet", target: "pool", amount: 10 }];
  const command = "delegate pool --fee wallet pool 10 --timeout 1s".split(" ");
  const { error } = await (isControl
    ? settle(server.delegate("match", { keys: ["pool"], fees }), 60_000)
    : cluster.runJsonCommand("client", ...command));
  await pause;
  if (error?.code !== "outcome_unknown") throw new Error(`no timeout: ${error?.message}`);
  const readBalance = async () => (await client.read(["wallet"])).getInteger("wallet");
  await waitUntil("the fee is paid", 10_000, async () => (await readBalance()) === 90n);
  const [{ name }] = await client.listDelegations();
  const hasPassed =
    (!isControl && error.message.includes(name)) ||
    Boolean(await pollUntil(45_000, async () => (await readBalance()) === 100n));
  return { hasPassed, message: `the wallet has ${await readBalance()}; ${name}: ${error.message}` };
});
