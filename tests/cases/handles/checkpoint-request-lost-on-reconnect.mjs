// A handle fills its buffer while its connection is dead, and then reconnects. It has passed half of
// `bufferBytes`, so a checkpoint must follow, and it must accept transactions again. The same holds for an
// explicit `requestCheckpoint`. With --control the connection is not broken.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const { executor, createSocket } = await createNetwork(cluster.profilePath);
  const server = await cluster.connect({ createSocket });
  const terms = { checkpointIntervalMs: 60_000, bufferBytes: 64 * 1024 };
  const full = await server.delegate("full", { ...terms, keys: ["board/1"] });
  const explicit = await server.delegate("explicit", { ...terms, keys: ["board/2"] });
  executor.setPartitioned(!isControl);
  for (let count = 0; count < 200; count++)
    full.apply(new Transaction().add("board/1", 1)).catch(() => {});
  const committed = explicit
    .apply(new Transaction().add("board/2", 1))
    .then((applied) => applied.committed);
  explicit.requestCheckpoint();
  await sleep(100);
  executor.setPartitioned(false);
  if (!isControl) executor.resetConnections();
  await sleep(20_000);
  const results = [
    await settle(full.apply(new Transaction().add("board/1", 1)), 1000),
    await settle(committed, 100),
  ];
  const [applyText, commitText] = results.map(describeResult);
  return {
    hasPassed: applyText === "ok" && commitText === "ok",
    message: `after 20 s, apply on the full handle: ${applyText}; the requested checkpoint: ${commitText}`,
  };
});
