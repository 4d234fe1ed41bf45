// PAY-3: a `leasehold delegate --fee` without `--name` loses the ledger's replies after it has sent its request.
// With the name in its error, a repetition must find the delegation and pay no second fee. --control passes a name.
import fs from "node:fs";
import net from "node:net";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 100));
  let hasSentRequest = false;
  const startProxy = async ({ address }) => {
    const server = net.createServer((socket) => {
      const upstream = net.connect(...address.split(":").reverse());
      for (const stream of [socket, upstream]) stream.on("error", () => {});
      socket.on("data", (data) => (hasSentRequest ||= data.includes("wallet"))).pipe(upstream);
      upstream.on("data", (data) => hasSentRequest || socket.write(data));
    });
    await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
    return `127.0.0.1:${server.address().port}`;
  };
  const voters = await Promise.all(cluster.voters.map(startProxy));
  fs.copyFileSync(cluster.profilePath, cluster.getProfilePath("proxied"));
  editToml(cluster.getProfilePath("proxied"), (profile) => (profile.voters = voters));

  const command = "delegate pool --fee wallet pool 10".split(" ");
  const options = ["--timeout", "8s", ...(isControl ? ["--name", "match"] : [])];
  const { error } = await cluster.runJsonCommand("proxied", ...command, ...options);
  if (error?.code !== "outcome_unknown") throw new Error(`no timeout: ${error?.message}`);
  const name = isControl ? "match" : error.message.match(/--name (\S+)/)?.[1];
  if (!name) return { hasPassed: false, message: `the error has no name: ${error.message}` };
  const repetition = await cluster.runJsonCommand("client", ...command, "--name", name);
  const balance = (await client.read(["wallet"])).getInteger("wallet");
  return {
    hasPassed: repetition.number === 1 && balance === 90n,
    message: `the repetition has delegation ${repetition.number}, and the wallet ${balance}`,
  };
});
