// `replaceProgram` and `program replace` must follow a match through its recovery.
// 1. The executor of two matches is paused, and a replacement of each one's program starts.
//    The second match's migration traps.
// 2. The lease expires. The executor continues, and recovers both matches.
// 3. The first replacement must succeed, and the second must fail with `program_rejected`.
// With --control the executor continues before its lease expires.
import {
  Transaction,
  createVerdict,
  describeResult,
  formatJson,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleCountingProgram } from "../support/counting-program.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const [program, validProgram, trappingProgram] = await Promise.all(
    ["none", "count", "trap"].map((upgrade) =>
      client.deployProgram(assembleCountingProgram(upgrade)),
    ),
  );
  const [game, otherGame] = await Promise.all(
    ["valid", "trapping"].map((key) =>
      client.delegate(key, {
        keys: [key],
        transaction: new Transaction().put(key, new Uint8Array(16)),
        program,
        tickMs: 100,
        recoveryTimeoutMs: 60_000,
        autoRevoke: false,
      }),
    ),
  );
  const [number, otherNumber, [executor]] = [game.number, otherGame.number, cluster.executors];

  cluster.signalNode(executor, "SIGSTOP");
  const call = settle(game.replaceProgram(validProgram), 60_000);
  const parameters = ["program", "replace", program, trappingProgram, "--delegation", otherNumber];
  const command = cluster.runJsonCommand("client", ...parameters);
  await waitUntil("the replacements, and the revert", 30_000, async () => {
    const infos = await Promise.all([number, otherNumber].map((key) => client.getDelegation(key)));
    return infos.every((info) => info.terms.program.previousHash && (isControl || info.end));
  });
  cluster.signalNode(executor, "SIGCONT");

  const [callResult, commandResult] = [await call, await command];
  await waitUntil(
    "the first match runs its new program, and the second its old one",
    30_000,
    async () => {
      const [valid, trapping] = await Promise.all(
        ["valid", "trapping"].map((name) => client.getDelegation(name)),
      );
      return (
        !valid.end && !valid.terms.program.previousHash && !trapping.end && trapping.upgradeError
      );
    },
  );
  const violations = [];
  if (!("value" in callResult))
    violations.push(`a replacement that committed gave ${describeResult(callResult)}`);
  if (commandResult.error?.code !== "program_rejected")
    violations.push(`a replacement that trapped gave ${formatJson(commandResult)}`);
  return createVerdict(violations, "both replacements reported their results");
});
