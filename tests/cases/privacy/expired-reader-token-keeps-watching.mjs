// A watch presents a reader token that is valid for 2 s. 8 s later a new match writes a private record.
// The watch must not deliver it. With --control the watch starts after the token has expired.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const token = await client.issueReaderToken(2000);
  const reader = await cluster.connect({ key: undefined, token });
  const leaks = new Set();
  const watchWithSdk = async () => {
    for await (const { records } of reader.watch({ prefix: "hand/" }))
      if (records.keys.includes("hand/ann") && records.getText("hand/ann") === "four aces")
        leaks.add("the SDK's watch");
  };
  const watchWithHttp = async () => {
    const response = await fetch(`${cluster.nodes[0].http}/v1/records/watch?prefix=hand/`, {
      headers: { authorization: `Bearer ${token}` },
    });
    for await (const bytes of response.body)
      if (Buffer.from(bytes).includes("hand/ann")) leaks.add("the HTTP event stream");
  };
  if (isControl) await sleep(8000);
  for (const watch of [watchWithSdk, watchWithHttp]) watch().catch(() => {});
  if (!isControl) await sleep(8000);
  const game = await client.delegate("match", { keys: ["hand/ann"], privatePrefixes: ["hand/"] });
  await (
    await game.apply(new Transaction().put("hand/ann", "four aces"))
  ).committed;
  await sleep(2000);
  console.log(
    `a read with the token: ${describeResult(await settle(reader.read(["hand/ann"]), 5000))}`,
  );
  return {
    hasPassed: leaks.size === 0,
    message: `with the expired token, the private record was delivered by: ${[...leaks].join(", ") || "no stream"}`,
  };
});
