// `Delegation.revoke` completes, and `Client.resume` then starts a successor, which is the documented
// way to replace a running match's program. The successor must stay active, and the handle continue on it.
// With --control the successor is started by `Delegation.resume`, which cannot change the program.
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
  const game = await client.delegate("match", { keys: ["board"] });
  await game.apply(new Transaction().put("board", "e2e4"));
  await game.revoke();
  await sleep(1000);
  let revokedCount = 0;
  for (; revokedCount < 3; revokedCount++) {
    const { number } = (await client.getDelegation("match")).assignment;
    await (isControl ? game.resume() : client.resume(number));
    await sleep(3000);
    const { assignment, end } = await client.getDelegation("match");
    console.log(
      `3 s after the resume, delegation ${assignment.number} is ${end?.reason ?? "active"}`,
    );
    if (!end) break;
  }
  const result = describeResult(
    await settle(game.apply(new Transaction().put("board", "e7e5")), 5000),
  );
  return {
    hasPassed: revokedCount === 0 && result === "ok",
    message: `${revokedCount} successors were revoked without a call; apply: ${result}`,
  };
});
