// SDK-2 and PRV-7: a watch without a height delivers the blocks after the call, and a valid token may watch its records.
// 1. The owner starts a private match, resets a slot, and gives the new player its token.
// 2. The player's new client, whose round trip is 110 ms, at once watches the delegation with that token and no height.
// Each of 8 such watches must deliver a block. With --control the round trip is 0.
import { createVerdict, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createDelayedNetwork } from "../support/network.mjs";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const owner = await cluster.connect();
  const createSocket = await createDelayedNetwork(cluster, owner, {
    roundTripMs: isControl ? 0 : 110,
  });
  const violations = [];
  for (let index = 0; index < 8; index++) {
    const keys = [`hand/${index}`];
    const game = await owner.delegate(`match-${index}`, { keys, privatePrefixes: ["hand/"] });
    await game.resetSlot(1);
    const token = game.issueToken(1, { readable: keys });
    const player = cluster.createClient({ key: undefined, token, createSocket });
    const result = await settle(player.watch({ delegation: game.number }).next(), 10_000);
    if (!("value" in result)) violations.push(describeResult(result));
    player.close();
  }
  return createVerdict(
    violations.length ? [`${violations.length} of 8 watches failed: ${violations[0]}`] : [],
    "each watch delivered a block",
  );
});
