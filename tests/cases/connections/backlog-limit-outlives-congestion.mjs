// The link to the executor is slow for 7.5 s and then recovers. From 5 s later, the application submits a
// turn of 50 transactions every 3 s, each applied within milliseconds. None may be refused.
// With --control the link is never slow.
import { Transaction, isControl, loadProfile, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const profile = await loadProfile(cluster.profilePath);
  let isSlow = false;
  const createSocket = (url) => {
    const socket = profile.createSocket(url);
    const send = socket.send.bind(socket);
    let queue = Promise.resolve();
    if (!url.endsWith("/v1/socket"))
      socket.send = (bytes) =>
        (queue = queue.then(() => isSlow && sleep(250)).then(() => send(bytes)));
    return socket;
  };
  const game = await (
    await cluster.connect({ createSocket })
  ).delegate("match", { keys: ["counter"] });
  const applyTransaction = () => game.apply(new Transaction().add("counter", 1));
  isSlow = !isControl;
  for (let count = 0; count < 150; count++, await sleep(50)) applyTransaction().catch(() => {});
  isSlow = false;
  await sleep(5000);
  const refusalCounts = [];
  for (let turn = 0; turn < 12; turn++, await sleep(3000)) {
    const results = await Promise.allSettled(Array.from({ length: 50 }, applyTransaction));
    refusalCounts.push(results.filter(({ reason }) => reason?.code === "overloaded").length);
  }
  return {
    hasPassed: refusalCounts.every((count) => count === 0),
    message: `refusals per turn on a healthy link: ${refusalCounts.join(", ")}`,
  };
});
