// A `delegate` times out before its handle opens, so the client must abandon the match after 15 s.
// A TypeScript client without other work must keep its timer for that.
// With --control, the client reads the height twice a second.
import { isControl, pollUntil, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const network = await createNetwork(cluster.profilePath);
  network.executor.setPartitioned(true);
  const owner = await cluster.connect({ createSocket: network.createSocket, timeoutMs: 2000 });
  const error = await owner.delegate("match/1", { keys: ["item"] }).catch((failure) => failure);
  if (error.code !== "outcome_unknown") throw new Error(`delegate gave ${error.code}`);
  network.executor.setPartitioned(false);
  if (isControl) setInterval(() => owner.getHeight(), 500);

  const isLocked = async () => (await client.read(["item"])).getDelegation("item") !== null;
  if (!(await isLocked())) throw new Error("the call has locked no record");
  await pollUntil(40_000, async () => !(await isLocked()));
  const hasPassed = !(await isLocked());
  owner.close();
  return {
    hasPassed,
    message: hasPassed ? "the client has returned the record" : "the record is locked after 40 s",
  };
});
