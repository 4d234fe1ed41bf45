// On a link with a round trip of 1.4 s, on which reads and writes work, a watch must deliver blocks or fail.
// With --control the round trip is 1 s.
import { Transaction, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createDelayedNetwork } from "../support/network.mjs";

const DURATION_MS = 40_000;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const link = { roundTripMs: isControl ? 1000 : 1400 };
  const spectator = await cluster.connect({
    createSocket: await createDelayedNetwork(cluster, client, link),
  });
  await spectator.write(new Transaction().put("item/sword", "ann"));
  const { height } = await spectator.read(["item/sword"]);
  let blockCount = 0;
  const countBlocks = async () => {
    for await (const block of spectator.watch({ prefix: "item/" }, height))
      blockCount = block.height - height;
  };
  const result = describeResult(await settle(countBlocks(), DURATION_MS));
  const expectedCount = (await client.getHeight()) - height;
  return {
    hasPassed: blockCount > expectedCount / 2,
    message: `the watch delivered ${blockCount} of ${expectedCount} blocks, and is ${result}`,
  };
});
