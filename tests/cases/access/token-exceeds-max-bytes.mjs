// A token's holder gets `too_large` beyond `max_bytes`.
// Trigger: the transaction also deletes a record that the token may delete, but not put. --control omits that.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("match", { keys: ["loot", "chat/ann"] });
  await match.apply(new Transaction().put("loot", new Uint8Array(60_000)));
  const rules = [
    { allow: "put", keys: ["chat/ann"] },
    { allow: "delete", keys: ["loot"] },
  ];
  const player = await cluster
    .createClient({ key: undefined })
    .join(match.issueToken(1, { rules, maxBytes: 100 }));
  const transaction = isControl ? new Transaction() : new Transaction().delete("loot");
  const error = await player.apply(transaction.put("chat/ann", new Uint8Array(60_000))).then(
    () => null,
    (refusal) => refusal,
  );
  const length = (await match.read()).getValue("chat/ann")?.length ?? 0;
  return createVerdict(
    error?.code === "too_large"
      ? []
      : [`a token with max_bytes 100 grew its record to ${length} bytes`],
    "a put beyond max_bytes is refused",
  );
});
