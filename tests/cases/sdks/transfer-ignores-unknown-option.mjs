// A method refuses an option that no method has (docs/reference/typescript-sdk.md). A token's `transfer` rule calls
// its source's offset `offset`, and `Transaction.transfer` calls it `sourceOffset`. Given `offset`, the
// transfer must not debit another integer. With --control the option is `sourceOffset`.
import { Transaction, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const setUp = new Transaction().put("player", new Uint8Array(16));
  await client.write(setUp.add("player", 100, 0).add("player", 100, 8));
  const options = { [isControl ? "sourceOffset" : "offset"]: 8 };
  const writeTransfer = async () =>
    client.write(new Transaction().transfer("player", "shop", 30, options));
  const { error } = await settle(writeTransfer(), 30_000);
  const records = await client.read(["player"]);
  const balances = [0, 8].map((offset) => records.getInteger("player", offset));
  return {
    hasPassed: balances[0] === 100n && (error?.code === "invalid" || balances[1] === 70n),
    message: `the write's result is ${error?.code ?? "ok"}, and the integers at offsets 0 and 8 are ${balances.join(" and ")}`,
  };
});
