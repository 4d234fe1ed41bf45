// `revoke` on a handle that is closing fails with a `RefusedError`, which promises no effect. The
// delegation must then stay active. With --control the handles have closed before `revoke` is called.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const checkRevoke = async (name, revoke) => {
    const result = await settle(revoke, 20_000);
    await sleep(3000);
    const { end } = await client.getDelegation(name);
    console.log(
      `${name}: revoke gave ${result.error?.name ?? ""} ${describeResult(result).slice(0, 60)}; the delegation is ${end?.reason ?? "active"}`,
    );
    return result.error?.name === "RefusedError" && end !== null;
  };

  const oldHolder = await client.delegate("fenced", { keys: ["board/1"] });
  const otherServer = await cluster.connect();
  await oldHolder.apply(new Transaction().put("board/1", "e2e4"));
  await otherServer.attach("fenced");
  await waitUntil("the fence", 40_000, () => oldHolder.connectionState === "disconnected");
  if (isControl) await oldHolder.closed;
  const isFencedWrong = await checkRevoke("fenced", oldHolder.revoke());

  const game = await client.delegate("closed", { keys: ["board/2"] });
  if (isControl) {
    game.close();
    await game.closed;
  }
  const revoke = game.revoke();
  game.close();
  const isClosedWrong = await checkRevoke("closed", revoke);
  const wrongCount = Number(isFencedWrong) + Number(isClosedWrong);
  return {
    hasPassed: wrongCount === 0,
    message: `${wrongCount} of 2 revokes were refused and took effect`,
  };
});
