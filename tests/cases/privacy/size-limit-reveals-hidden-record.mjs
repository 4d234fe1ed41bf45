// A token's holder must not learn the size of a record outside `readable`.
// Trigger: the token may also put that record, which then counts toward `max_bytes`. With --control it may not.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const results = [];
  for (const hiddenBytes of [10, 200]) {
    const [chat, vote] = ["chat", "vote"].map((name) => `${hiddenBytes}/${name}`);
    const match = await owner.delegate(`match/${hiddenBytes}`, {
      keys: [chat, vote],
      privatePrefixes: [vote],
    });
    await match.apply(new Transaction().put(vote, new Uint8Array(hiddenBytes)));
    const rules = [{ allow: "put", keys: isControl ? [chat] : [chat, vote] }];
    const token = match.issueToken(1, { rules, readable: [chat], maxBytes: 100 });
    const player = await cluster.createClient({ key: undefined }).join(token);
    const result = player.apply(new Transaction().put(chat, "hello"));
    results.push(await result.then(() => "applied").catch((error) => error.code));
  }
  if (results[0] !== "applied") throw new Error(`a put within max_bytes got ${results[0]}`);
  return createVerdict(
    results[1] === "applied"
      ? []
      : [`a put is applied beside a hidden record of 10 bytes, and gets ${results[1]} beside 200`],
    "a put has the same result for any size of a hidden record",
  );
});
