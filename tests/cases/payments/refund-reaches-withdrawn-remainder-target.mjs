// A payment needs the write permission for its target.
// Trigger: after write:wallet/ is withdrawn, `addKeys` declares a refund to a temporary record whose remainder
// goes to wallet/house. With --control, it declares no refund.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const game = await cluster.createPrincipal("game", "write:match/", "write:wallet/");
  const match = await game.delegate("match", {
    temporary: ["match/1/"],
    remainders: [{ prefix: "match/1/pool", target: "wallet/house" }],
  });
  await cluster.runCommand("admin", "principal", "withdraw", "game", "write:wallet/");
  const addKeys = (refundTargets) =>
    match
      .addKeys(["match/chips"], {
        transaction: new Transaction().add("match/chips", 1e6),
        refunds: refundTargets.map((target) => ({ source: "match/chips", target, amount: 1e6 })),
      })
      .then(
        () => "accepted",
        (error) => error.code,
      );
  const directResult = await addKeys(["wallet/house"]);
  if (directResult !== "unauthorized")
    throw new Error(`a refund that names wallet/house got ${directResult}`);
  console.log(`addKeys: ${await addKeys(isControl ? [] : ["match/1/pool"])}`);
  await match.abandon();
  await sleep(1000);
  const balance = (await game.read(["wallet/house"])).getInteger("wallet/house");
  return createVerdict(
    balance === 0n ? [] : [`a principal without write:wallet/ paid ${balance} into wallet/house`],
    "no amount that was created after the withdrawal reached wallet/house",
  );
});
