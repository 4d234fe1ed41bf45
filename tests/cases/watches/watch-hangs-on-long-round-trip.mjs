// On a link with a round trip of 1.4 s, on which reads and writes work, a watch must deliver blocks or fail.
// With --control the round trip is 1 s.
import {
  createDelayedNetwork,
  describeResult,
  isControl,
  runCase,
  settle,
  Transaction,
} from "../support/client-cluster.mjs";

const DURATION_MS = 40_000;

await runCase([], async ({ cluster, client, createClient }) => {
  const link = { roundTripMs: isControl ? 1000 : 1400 };
  const spectator = await createClient({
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
  return [
    blockCount > expectedCount / 2,
    `the watch delivered ${blockCount} of ${expectedCount} blocks, and is ${result}`,
  ];
});
