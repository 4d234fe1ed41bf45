// A message needs no subscription. On an executor with over 128 connections, a player without one gets the messages of a ticking
// match without waiting for a heartbeat. With --control the executor has no other connections.
import { Transaction, getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleCountingProgram } from "../support/counting-program.mjs";

const [OBSERVER_COUNT, MESSAGE_COUNT, MAX_MEDIAN_DELAY_MS] = [135, 21, 50];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", {
    keys: ["counts"],
    transaction: new Transaction().put("counts", new Uint8Array(16)),
    program: await client.deployProgram(assembleCountingProgram("none")),
    tickMs: 50,
  });
  const joinMatch = (token) => cluster.createClient({ key: undefined }).join(token);
  const player = await joinMatch(game.issueToken(1, { mayCall: true }));
  const length = isControl ? 0 : OBSERVER_COUNT;
  await Promise.all(Array.from({ length }, () => joinMatch(game.issueObserverToken())));

  const delaysMs = [];
  player.addListener(({ type, payload }) => {
    if (type === "message") delaysMs.push(1000 * (getTime() - Number(Buffer.from(payload))));
  });
  for (let count = 0; count < MESSAGE_COUNT; count++, await sleep(170))
    await game.sendMessage(`${getTime()}`, { slots: [1] });
  await waitUntil("the messages arrive", 10_000, () => delaysMs.length === MESSAGE_COUNT);
  const medianMs = delaysMs.sort((left, right) => left - right)[MESSAGE_COUNT >> 1];
  const message = `the median delay is ${medianMs.toFixed(0)} ms`;
  return { hasPassed: medianMs <= MAX_MEDIAN_DELAY_MS, message };
});
