// Ann's private hand is in her seat's record. The owner resets her slot, replaces the hand, and only then issues Bob's
// token. Bob never gets Ann's hand from the executor or the ledger, and must not get it from the recording.
// With --control the owner replaces the hand before the reset, when Ann can still read it.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { readFrames, startArchiveCluster } from "../support/recordings.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster();
  const keys = ["hand/1"];
  const game = await client.delegate("match", { keys, privatePrefixes: ["hand/"], record: true });
  const commitHand = async (hand) =>
    (await game.apply(new Transaction().put("hand/1", hand))).committed;
  await commitHand("ann's hand");
  if (isControl) await commitHand("bob's hand");
  await game.resetSlot(1);
  await commitHand("bob's hand");
  const token = game.issueToken(1, { readable: keys });
  const { frames, result } = await readFrames(cluster.createClient({ key: undefined }), "match", {
    token,
  });
  if (frames.length === 0) throw new Error(`Bob's token read no frame: ${result}`);
  const hands = frames.map(({ state }) => state.getText("hand/1"));
  const message = `Bob's token reads ${JSON.stringify(hands)}`;
  return createVerdict(hands.includes("ann's hand") ? [message] : [], message);
});
