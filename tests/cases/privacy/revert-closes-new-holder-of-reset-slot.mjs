// P1 and SDK-4: a writer with a valid token is told of a rollback with the kept state, and continues on the successor.
// 1. A match has private records and `reassign`. Ann plays in slot 1 and leaves. The owner resets the slot.
// 2. Bob joins it with a `readable` token, commits a move, and applies another. The executor is killed.
// 3. Bob's handle must get `rolled_back` and open on the successor.
// With --resume the owner resumes the match instead, while Bob's ledger connections lose their responses.
// With --control the owner does not reset the slot.
import {
  Transaction,
  hasFlag,
  isControl,
  pollUntil,
  runCase,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const owner = await cluster.connect();
  const keys = ["table", "hand/1"];
  const game = await owner.delegate("match", {
    keys,
    privatePrefixes: ["hand/"],
    [hasFlag("resume") ? "autoResume" : "reassign"]: true,
    checkpointIntervalMs: 600_000,
  });
  const { ledger, createSocket } = await createNetwork(cluster.profilePath);
  const scope = { readable: keys, rules: [{ allow: "put", keys }] };
  const joinSlot = () =>
    cluster.createClient({ key: undefined, createSocket }).join(game.issueToken(1, scope));
  const playMove = (handle) => handle.apply(new Transaction().put("table", "move"));
  const commitMove = async (handle) => {
    const { committed } = await playMove(handle);
    game.requestCheckpoint();
    await committed;
  };
  const ann = await joinSlot();
  await commitMove(ann);
  await ann.close();
  if (!isControl) await game.resetSlot(1);
  const bob = await joinSlot();
  let closeReason;
  bob.closed.then((reason) => (closeReason = reason));
  await commitMove(bob);
  await playMove(bob);
  const { number } = game;
  ledger.dropsResponses = hasFlag("resume");
  await cluster.stopNode((await owner.getDelegation(number)).executor);
  await waitUntil("the successor", 30_000, () => game.number > number);
  ledger.dropsResponses = false;
  if (hasFlag("resume")) ledger.resetConnections();
  await pollUntil(20_000, () => closeReason ?? bob.state.delegation > number);
  return {
    hasPassed: bob.state.delegation > number,
    message: closeReason
      ? `Bob's handle has closed: ${closeReason.message}`
      : `Bob is on delegation ${bob.state.delegation}`,
  };
});
