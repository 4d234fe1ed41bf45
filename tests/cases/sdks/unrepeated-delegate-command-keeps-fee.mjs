// PAY-3: a timed-out `delegate` that is not repeated within 15 s is abandoned and refunded.
// `leasehold delegate --fee` loses the ledger's replies from its request until its timeout, and is not repeated.
// The wallet must have its fee again within 45 s. With --control an SDK's call times out instead.
import fs from "node:fs";
import net from "node:net";
import { Transaction, isControl, pollUntil, runCase, settle, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

const TIMEOUT_S = 8;

/** Returns the command's error. */
async function timeOutCommand(cluster) {
  let dropsReplies = false;
  const forwardConnection = (address) => (socket) => {
    const voter = net.connect(...address.split(":").reverse()).on("error", () => {});
    voter.on("data", (data) => dropsReplies || socket.write(data));
    socket.on("error", () => {}).on("data", (data) => (dropsReplies ||= data.includes("wallet")));
    socket.pipe(voter);
  };
  const voters = [];
  for (const { address } of cluster.voters) {
    const server = net.createServer(forwardConnection(address));
    await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
    voters.push(`127.0.0.1:${server.address().port}`);
  }
  const profilePath = cluster.getProfilePath("proxied");
  fs.copyFileSync(cluster.profilePath, profilePath);
  editToml(profilePath, (profile) => (profile.voters = voters));
  const command = `delegate pool --fee wallet pool 10 --timeout ${TIMEOUT_S}s`.split(" ");
  const { error } = await cluster.runJsonCommand("proxied", ...command);
  return error;
}

/** Returns the call's error. */
async function timeOutCall(cluster) {
  const { ledger, createSocket } = await createNetwork(cluster.profilePath);
  const client = cluster.createClient({ createSocket, timeoutMs: TIMEOUT_S * 1000 });
  await client.write(new Transaction().put("warm-up", "1"));
  ledger.dropsResponses = true;
  const fees = [{ source: "wallet", target: "pool", amount: 10 }];
  const { error } = await settle(client.delegate("match", { keys: ["pool"], fees }), 30_000);
  ledger.dropsResponses = false;
  ledger.resetConnections();
  return error;
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 100));
  const error = await (isControl ? timeOutCall : timeOutCommand)(cluster);
  if (error?.code !== "outcome_unknown") throw new Error(`no timeout: ${error?.message}`);
  const readBalance = async () => (await client.read(["wallet"])).getInteger("wallet");
  await waitUntil("the fee is paid", 10_000, async () => (await readBalance()) === 90n);
  const isRefunded = await pollUntil(45_000, async () => (await readBalance()) === 100n);
  return {
    hasPassed: Boolean(isRefunded),
    message: `the wallet has ${await readBalance()} of 100`,
  };
});
