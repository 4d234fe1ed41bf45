// An option that a method does not have must be refused, also if another method has it. A token that is issued with
// `durationMs` instead of `validityMs` must not outlive that time. With --control the option is `validityMs`.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match/1", { keys: ["board/1"] });
  const rules = [{ allow: "put", keys: ["board/1"] }];
  let token;
  try {
    token = game.issueToken(1, { rules, [isControl ? "validityMs" : "durationMs"]: 1000 });
  } catch (error) {
    return {
      hasPassed: !isControl && error.message.includes("durationMs"),
      message: `refused: ${error.message}`,
    };
  }
  await sleep(4000);
  const errorCode = await client.join(token).then(
    () => undefined,
    (error) => error.code,
  );
  return {
    hasPassed: errorCode !== undefined,
    message: `a join after 4 s with a token of 1 s: ${errorCode ?? "accepted"}`,
  };
});
