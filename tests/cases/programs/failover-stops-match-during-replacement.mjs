// If the new program does not compile, a match must continue on the old one and stay locked.
// 1. Both executors have a limit on address space, under which only the small program compiles.
// 2. A match with a standby runs the small program, and its replacement by the large one starts.
// 3. The primary is killed before its compilation has failed, and the standby is promoted.
// 4. The replacement must fail with `program_rejected`, and the match must answer a call.
// With --control no executor is killed.
import { ADDRESS_SPACE_KIBIBYTES } from "../support/address-space.mjs";
import {
  createVerdict,
  describeResult,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleModule, createLargeBody } from "../support/modules.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2 });
  const wrapper = ["sh", "-c", `ulimit -v ${ADDRESS_SPACE_KIBIBYTES} && exec "$@"`, "sh"];
  await cluster.startNodes(cluster.ledgerNodes);
  for (const executor of cluster.executors) cluster.startNode(executor, wrapper);
  await cluster.waitUntilReady(cluster.executors);
  const [client, market] = [await cluster.connect(), await cluster.connect()];
  const small = await client.deployProgram(assembleModule([[0, 0x0b]]));
  const large = await client.deployProgram(assembleModule([[0, 0x0b], createLargeBody(8000)]));
  const game = await client.delegate("match", {
    keys: ["item"],
    program: small,
    tickMs: 100,
    standby: true,
  });
  await waitUntil("the standby is attached", 30_000, () => game.standby);
  await game.call("move");
  const { executor } = await client.getDelegation("match");

  const violations = [];
  void market
    .waitUntilWritable(["item"], 150_000)
    .then(() => violations.push("the record was unlocked"));
  const replacement = settle(game.replaceProgram(large), 60_000);
  await waitUntil(
    "the replacement is pending",
    30_000,
    async () => (await client.getDelegation("match")).terms.program.previousHash,
  );
  if (!isControl) await cluster.stopNode(executor);

  const replacementResult = await replacement;
  if (replacementResult.error?.code !== "program_rejected")
    violations.push(`the replacement gave ${describeResult(replacementResult)}`);
  const callResult = await settle(game.call("move"), 10_000);
  if (!("value" in callResult)) violations.push(`a call gave ${describeResult(callResult)}`);
  return createVerdict(violations, "the match continued on its old program, and stayed locked");
});
