// P4: requests that followers relay to the leader do not delay blocks.
// For up to 21 s, one client sends one signed, failing write of 1,024 keys to each of the four followers as fast as they read it.
// With --control, it sends them to the leader.
import fs from "node:fs";
import { join } from "node:path";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { Signer } from "../support/signing.mjs";
import { Connection, encode, encodeBytes, encodeList } from "../support/wire.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  await (await cluster.connect()).delegate("match", { keys: ["arena/1"] });
  const leader = await cluster.findLeader();
  const getHeight = async () => (await (await fetch(`${leader.http}/v1/status`)).json()).height;
  let chainId;
  editToml(cluster.executors[0].config, (config) => (chainId = config.chain_id));
  const signer = new Signer(fs.readFileSync(join(cluster.directory, "keys/client.key"), "utf8"));
  const [keyCount, operationCount] = [
    Number(process.env.KEY_COUNT ?? 1024),
    Number(process.env.OPERATION_COUNT ?? 1),
  ];
  const operations = Buffer.concat(Array(operationCount).fill(encode(4, [0, 0], [1, 0], 10)));
  const body = [
    0,
    encodeList(Array.from({ length: keyCount }, (_, index) => index.toString(36))),
    encodeBytes(operations),
  ];
  const transaction = signer.signMessage(
    "transaction",
    encode(3, Buffer.from(chainId, "hex"), signer.publicKey, (await getHeight()) + 100, 1, body),
  );
  let [requestCount, isRunning] = [0, true];
  for (const follower of cluster.voters.filter((voter) => voter !== leader)) {
    const connection = Object.assign(
      await Connection.open((isControl ? leader : follower).address, chainId),
      { keepsPayloads: false },
    );
    (async () => {
      for (; isRunning && !connection.isClosed; await sleep(1)) {
        while (connection.socket.writableLength < 1 << 20 && !connection.socket.destroyed) {
          const batch = Array.from({ length: Math.ceil(100_000 / transaction.length) }, () =>
            encode(11, ++requestCount, encodeBytes(transaction)),
          );
          connection.sendPayload(Buffer.concat(batch));
        }
      }
    })();
  }
  await sleep(1000);
  const [start, startHeight] = [Date.now(), await getHeight()];
  await cluster.stopNode(cluster.executors[0], "SIGKILL");
  const isLocked = async () =>
    (await (await fetch(`${leader.http}/v1/records?key=arena/1&min_height=0`)).json()).records?.[0]
      .delegation !== null;
  while ((await isLocked()) && Date.now() - start < 20_000) await sleep(100);
  const [lockedMs, blockCount] = [Date.now() - start, (await getHeight()) - startHeight];
  isRunning = false;
  return {
    hasPassed: lockedMs <= 15_000,
    message: `a killed executor's record stayed locked for ${lockedMs} ms (of at most 20,000 observed), in which the ledger had ${blockCount} blocks and ${requestCount} requests`,
  };
});
