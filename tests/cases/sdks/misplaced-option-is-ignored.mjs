// An option that a method does not have must be refused, also if another method has it. A token that is issued with
// `durationMs` instead of `validityMs` must not outlive that time. With --control the option is `validityMs`.
import { isControl, runCase, sleep } from "../support/program-cluster.mjs";

await runCase(1, async (_, client) => {
  const game = await client.delegate("match/1", { keys: ["board/1"] });
  const rules = [{ allow: "put", keys: ["board/1"] }];
  let token;
  try {
    token = game.issueToken(1, { rules, [isControl ? "validityMs" : "durationMs"]: 1000 });
  } catch (error) {
    return [!isControl && error.message.includes("durationMs"), `refused: ${error.message}`];
  }
  await sleep(4000);
  const errorCode = await client.join(token).then(
    () => undefined,
    (error) => error.code,
  );
  return [
    errorCode !== undefined,
    `a join after 4 s with a token of 1 s: ${errorCode ?? "accepted"}`,
  ];
});
