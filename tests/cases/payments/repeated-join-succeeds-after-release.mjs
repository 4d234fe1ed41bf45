// Ann takes a seat and leaves, and Bob takes it. A repetition of Ann's request then succeeds,
// because the ledger only checks that the delegation holds the key.
// With --control, Bob does not take the seat.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PASS_MESSAGE = "a repetition after a release gets already_added";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 100).add("wallet/bob", 100));
  const game = await client.delegate("table/1", { keys: ["pool"] });
  const join = (player) =>
    game.addKeys(["seat"], {
      transaction: new Transaction().put("seat", player).transfer(`wallet/${player}`, "house", 10),
    });
  await join("ann");
  await game.releaseKeys(["seat"]);
  if (!isControl) await join("bob");
  const result = await join("ann").then(
    () => "success",
    (error) => error.code,
  );
  if (result === "already_added") return createVerdict([], PASS_MESSAGE);
  return createVerdict(
    [
      `Ann's repetition returned ${result}, and the seat has ${(await client.read(["seat"])).getText("seat")}`,
    ],
    PASS_MESSAGE,
  );
});
