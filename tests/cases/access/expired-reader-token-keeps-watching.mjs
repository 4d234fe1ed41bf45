// An expired token reads no private record.
// Trigger: a watch is opened with a reader token before its expiry. With --control, an observer's token is used.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("first", { keys: ["hand/ann"], privatePrefixes: ["hand/"] });
  const token = isControl
    ? match.issueObserverToken({ validityMs: 3000, mayReadPrivate: true })
    : await cluster.runCommand("client", "reader-token", "--validity", "3s");
  const values = { HTTP: [], SDK: [] };
  await cluster.openEventStream("/v1/records/watch?prefix=hand/", token, (_, { records = [] }) =>
    values.HTTP.push(...records.map(({ value }) => Buffer.from(value ?? "", "base64").toString())),
  );
  (async () => {
    for await (const { records } of cluster
      .createClient({ key: undefined, token })
      .watch({ prefix: "hand/" })) {
      values.SDK.push(...records.keys.map((key) => records.getText(key) ?? ""));
    }
  })();
  const refusal = await waitUntil("the token expires", 60_000, async () => {
    const response = await cluster.getJson("/v1/records?key=hand/ann", token);
    return (response.error || response.records[0].private) && response;
  });
  console.log(`a read with the token now gets ${JSON.stringify(refusal)}`);
  await sleep(8000);

  await (
    await match.apply(new Transaction().put("hand/ann", "secret of the first match"))
  ).committed;
  const later = await owner.delegate("second", { keys: ["hand/bob"], privatePrefixes: ["hand/"] });
  await (
    await later.apply(new Transaction().put("hand/bob", "secret of a later match"))
  ).committed;
  await sleep(2000);
  return createVerdict(
    Object.entries(values).flatMap(([name, received]) => {
      const secrets = received.filter((value) => value.startsWith("secret"));
      return secrets.length
        ? [`8 s after the expiry, the ${name} watch delivered ${JSON.stringify(secrets)}`]
        : [];
    }),
    "no watch delivered a private value after its token had expired",
  );
});
