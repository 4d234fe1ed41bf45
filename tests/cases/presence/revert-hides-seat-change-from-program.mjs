// PRS-2, PRS-4 and DEL-15: a reset disconnects its slot, no revert undoes it, and the program learns of it before the next input.
// 1. Ann holds slot 1 of a match whose program counts disconnects. A checkpoint has her connect.
// 2. Ann closes her handle, the owner resets the slot, and Bob joins it.
// 3. The executor is killed before the next checkpoint. The match reverts, and is resumed.
// 4. Bob calls the program on the successor. It must have seen Ann's disconnect, and so Bob's connect.
// With --control, Bob joins only after the revert.
import { Transaction, isControl, log, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleDisconnectCounter } from "../support/disconnect-counter.mjs";

await runCase({ timeoutMs: 90_000 }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const owner = await cluster.connect();
  const game = await owner.delegate("match", {
    keys: ["disconnects"],
    transaction: new Transaction().put("disconnects", new Uint8Array(8)),
    program: await owner.deployProgram(assembleDisconnectCounter()),
    checkpointIntervalMs: 30_000,
    autoResume: true,
  });
  const joinSlot = () =>
    cluster.createClient({ key: undefined }).join(game.issueToken(1, { mayCall: true }));
  const countDisconnects = async (handle) => (await handle.read()).getInteger("disconnects");
  const ann = await joinSlot();
  const applied = await ann.call("move");
  ann.requestCheckpoint();
  await applied.committed;
  ann.close();
  await ann.closed;
  await game.resetSlot(1);
  let bob = isControl ? undefined : await joinSlot();
  log(`before the revert, the program has seen ${await countDisconnects(game)} disconnects`);
  const { number } = game;
  await cluster.stopNode((await owner.getDelegation(number)).executor);
  await waitUntil("the successor", 30_000, () => game.number > number);
  bob ??= await joinSlot();
  await waitUntil(
    "Bob follows",
    30_000,
    () => bob.number > number && bob.connectionState === "connected",
  );
  bob.acknowledgeRollback();
  await bob.call("move");
  const count = await countDisconnects(bob);
  return {
    hasPassed: count > 0,
    message: `after Bob's input on the successor, the program has seen ${count} disconnects of slot 1`,
  };
});
