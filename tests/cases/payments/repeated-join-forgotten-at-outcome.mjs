// A paid join is remembered until 10 minutes after its name's end.
// The match reverts and nobody resumes it, so its name ends 10 minutes later. The join is repeated right after that.
// This takes 11 minutes. With --control, the owner closes the name right after the revert.
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createJoinRequest } from "../support/join-request.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 100));
  const match = await client.delegate("match", { keys: ["match/pool"], executor: "executor-1" });
  async function joinMatch() {
    const { url, body } = await createJoinRequest(cluster.profilePath);
    const response = await fetch(url, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body,
    });
    return response.ok ? { code: "success" } : (await response.json()).error;
  }
  if ((await joinMatch()).code !== "success") throw new Error("the first join failed");
  await (
    await waitUntil(
      "the addition",
      5000,
      () => match.apply(new Transaction().put("match/seat", "ann")),
      { retriesErrors: true },
    )
  ).committed;
  await cluster.stopNode(cluster.getNode("executor-1"), "SIGKILL");
  await client.waitUntilWritable(["match/pool"]);
  if (isControl) await match.abandon();
  const hasOutcome = async () =>
    (await client.getDelegation(match.number)).end.continuation.type === "terminal";
  await waitUntil("the name's outcome", 720_000, hasOutcome, {
    intervalMs: 1000,
    retriesErrors: true,
  });
  const { code, message } = await joinMatch();
  return {
    hasPassed: code === "already_added",
    message: `right after the outcome, the repetition got ${code}: ${message}`,
  };
});
