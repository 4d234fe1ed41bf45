// The guide tells a game to make what must be delayed private and temporary. A spectator has a token with a delay of
// 10 minutes. The match writes such a record, commits it, and finishes. Nothing may show its value before the delay.
// With --abandon the owner revokes and abandons it instead. With --control the match has no outcome.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  createVerdict,
  hasFlag,
  isControl,
  runCase,
  sleep,
} from "../support/case.mjs";
import { readFrames, startArchiveCluster } from "../support/recordings.mjs";

/** Whether a string in `value` has `secret` as text, or in base64. */
function containsSecret(value, secret) {
  if (typeof value === "string")
    return value.includes(secret) || Buffer.from(value, "base64").includes(secret);
  return Object.values(value ?? {}).some((field) => containsSecret(field, secret));
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster();
  const firstHeight = await client.getHeight();
  const game = await client.delegate("match", {
    keys: ["score"],
    temporary: ["army/"],
    privatePrefixes: ["army/"],
    public: ["score"],
    record: true,
  });
  const token = game.issueObserverToken({ delayMs: 600_000 });
  const secrets = {
    committed: randomBytes(12).toString("hex"),
    "last applied": randomBytes(12).toString("hex"),
  };
  await (
    await game.apply(new Transaction().put("army/1", secrets.committed))
  ).committed;
  await game.apply(new Transaction().put("army/2", secrets["last applied"]));
  if (hasFlag("abandon") && !isControl) {
    await game.revoke();
    await game.abandon();
  } else if (!isControl) await game.finish(new Transaction().add("score", 1));
  await sleep(1000);

  const paths = [
    `/v1/delegations/${game.number}`,
    `/v1/delegations/${game.number}/checkpoint`,
    "/v1/records/list?prefix=army/",
    "/v1/records?key=army/1&key=army/2",
    "/v1/outcomes",
  ];
  const lastHeight = await client.getHeight();
  for (let height = firstHeight; height <= lastHeight; height++)
    paths.push(`/v1/blocks/${height}`, `/v1/records/list?prefix=army/&height=${height}`);
  const responses = [];
  for (const path of paths) responses.push([path, await cluster.getJson(path, token)]);
  for (const path of ["/v1/records/watch?prefix=army/&", `/v1/delegations/${game.number}/watch?`])
    await cluster.openEventStream(`${path}after=${firstHeight}`, token, (_, data) =>
      responses.push([path, data]),
    );
  for (const path of [
    `/v1/changes?prefix=army/&after=${firstHeight}`,
    `/v1/records/history?key=army/1&after=${firstHeight}`,
  ])
    responses.push([path, await (await fetch(cluster.archives[0].http + path)).json()]);
  await sleep(1000);
  const violations = Object.entries(secrets).flatMap(([name, secret]) =>
    responses
      .filter(([, body]) => containsSecret(body, secret))
      .map(([path]) => `${path} has the ${name} value`),
  );
  const { frames } = await readFrames(cluster.createClient({ key: undefined }), "match", { token });
  if (frames.length > 0) violations.push(`the recording has ${frames.length} frames`);
  return createVerdict(
    violations,
    `none of ${responses.length} responses has a private temporary record`,
  );
});
