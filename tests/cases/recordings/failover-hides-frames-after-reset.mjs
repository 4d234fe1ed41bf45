// The owner resets a slot while the archive is down. The slot's new player, whose token has `readable`, commits 10
// transactions. The primary dies, the standby takes over, and the archive returns. The player commits one more.
// Its recording must have all 11, or mark a hole. With --control the primary stays alive.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import {
  commitIncrement,
  findExecutor,
  readFrames,
  startArchiveCluster,
} from "../support/recordings.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster();
  const game = await client.delegate("match", {
    keys: ["score"],
    public: ["score"],
    record: true,
    standby: true,
  });
  await waitUntil("the standby is attached", 30_000, () => game.standby);
  await commitIncrement(game, "score");
  await cluster.stopNode(cluster.archives[0]);
  await game.resetSlot(1);
  const token = game.issueToken(1, { keys: ["score"], operations: ["add"], readable: ["score"] });
  const playerClient = cluster.createClient({ key: undefined });
  const player = await playerClient.join(token);
  for (let count = 0; count < 9; count++) await player.apply(new Transaction().add("score", 1));
  await commitIncrement(player, "score");
  if (!isControl) await cluster.stopNode(await findExecutor(cluster, client, "match"));
  await cluster.startNodes(cluster.archives);
  await commitIncrement(player, "score");

  const ownerRead = await readFrames(client, "match");
  const { frames, result } = await readFrames(playerClient, "match", { token });
  const countOwnFrames = (frames) => frames.filter(({ writer }) => writer === 1).length;
  const missedCount = frames.reduce((sum, frame) => sum + frame.missedCount, 0);
  const message = `of the player's 11 transactions, the owner reads ${countOwnFrames(ownerRead.frames)}, and the player ${countOwnFrames(frames)} (${result}), with a missedCount of ${missedCount}`;
  return createVerdict(countOwnFrames(frames) + missedCount >= 11 ? [] : [message], message);
});
