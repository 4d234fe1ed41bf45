// "add and transfer fail ... if a transfer's two integers overlap".
// A transaction may name one key twice in its preamble, as TransactionBuffer::prepend_preamble of the
// Rust SDK permits. This script gets the same bytes by renaming the target in the client's outgoing
// frame. With --control the transaction names the key once.
import { createRequire } from "node:module";
import { resolve } from "node:path";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const { prototype } = createRequire(resolve("clients/typescript/dist/node.js"))("ws");
const sendFrame = prototype.send;
prototype.send = function (data, ...rest) {
  const frame = Buffer.from(data),
    position = frame.indexOf("purse/alias");
  if (position >= 0) frame.write("purse/alice", position);
  return sendFrame.call(this, frame, ...rest);
};

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", { prefixes: ["purse/"] });
  await game.apply(
    new Transaction().put("purse/alice", new Uint8Array(12)).add("purse/alice", 100),
  );
  const transfer = new Transaction().transfer(
    "purse/alice",
    isControl ? "purse/alice" : "purse/alias",
    1,
    { targetOffset: 4 },
  );
  const outcome = await game.apply(transfer).then(
    () => "was applied",
    (error) => `got "${error.message}"`,
  );
  await game.finish();
  const balance = (await client.read(["purse/alice"])).getInteger("purse/alice");
  return {
    hasPassed: balance === 100n,
    message: `a transfer of 1 from offset 0 to offset 4 of one record ${outcome}; the balance went from 100 to ${balance}`,
  };
});
