/**
 * A refused request had no effect, and only `outcome_unknown` leaves the effect open.
 * While `revoke`, `abandon` or `resume` waits for its block, another client attaches to the match, or
 * the application closes the handle. No fault is injected. With --control neither happens.
 */
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const [client, otherClient] = [cluster.bridge.createClient(0), cluster.bridge.createClient(1)];
  const cases = [
    ["revoke", "attach"],
    ["abandon", "attach"],
    ["revoke", "close"],
    ["abandon", "close"],
    ["resume", "close"],
  ];
  let violationCount = 0;
  for (const [method, interruption] of cases) {
    const name = `${method}/${interruption}`;
    const handle = await client.delegate(name, { keys: [name] });
    if (method === "resume") await handle.revoke();
    const result = handle[method]().then(
      () => undefined,
      (error) => error,
    );
    await sleep(150);
    if (!isControl)
      await (interruption === "close" ? handle.close() : otherClient.attach(name).catch(() => {}));
    const error = await result;
    await sleep(2000);
    const { assignment, end } = await otherClient.getDelegation(name);
    const hasEffect = (end === null) === (method === "resume");
    if (error && error.code !== "outcome_unknown" && hasEffect) violationCount++;
    console.log(
      `${method}, then ${interruption}: ${error ? `${error.name} ${error.code}` : "ok"}; delegation ${assignment.number} is ${end ? `${end.reason}, ${end.continuation.type}` : "active"}`,
    );
  }
  return {
    hasPassed: violationCount === 0,
    message: `${violationCount} of ${cases.length} calls were refused and took effect`,
  };
});
