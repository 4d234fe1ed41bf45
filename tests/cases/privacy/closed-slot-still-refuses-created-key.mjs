// The check of `readable` must end when the token's slot is closed. One client of the owner issues a
// token that hides the public keys under "m/", and a second one closes its slot. A transaction of the first
// must then be able to create a key there. With --control the first client closes the slot.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const [issuer, otherClient] = [await cluster.connect(), await cluster.connect()];
  const game = await issuer.delegate("match", {
    keys: ["board"],
    prefixes: ["m/"],
    privatePrefixes: ["m/private/"],
  });
  const otherHandle = await otherClient.attach("match", { slot: 2 });
  game.issueToken(1, { readable: ["board"] });
  const createKey = () =>
    game.apply(new Transaction().put("m/deck", "1")).then(
      () => undefined,
      (error) => error,
    );
  const isRefusal = (error) => error?.code === "invalid" && error.message.includes("hides");
  if (!isRefusal(await createKey())) throw new Error("the valid token did not refuse the key");

  await (isControl ? game : otherHandle).closeSlots([1]);
  const error = await createKey();
  if (error && !isRefusal(error)) throw error;
  return createVerdict(
    error ? [`after its slot was closed: ${error.message}`] : [],
    "the token of a closed slot refuses no transaction",
  );
});
