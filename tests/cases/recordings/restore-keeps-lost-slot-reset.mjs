// After a backup the owner resets a slot. The restore loses that reset, and keeps the archive's recordings. The slot's
// first player gets a private hand. The owner clears it, resets the slot, and issues the next player's token, which must
// read nothing from before that reset. Slot 2 is reset before and after the backup, and its player must still read its
// transaction from before the backup. With --control the lost history has no reset.
import {
  Transaction,
  connect,
  createVerdict,
  isControl,
  runCase,
  sleep,
} from "../support/case.mjs";
import { ALL_NODES, createDeployment, runCommand, startHost } from "../support/deployment.mjs";
import { readFrames } from "../support/recordings.mjs";

const PROFILE_PATH = "deployment/profiles/game/profile.toml";
const KEY = "match/hand/1";
const commitHand = async (game, hand) =>
  (await game.apply(new Transaction().put(KEY, hand))).committed;

/** Follows docs/reference/recordings.md. */
async function restoreWithRecordings() {
  await runCommand(`deployment/manage kill ${ALL_NODES}`);
  await runCommand("leasehold restore monday.backup");
  await runCommand(`set -e
    chain_id=$(sed -n 's/^chain_id = "\\(.*\\)"/\\1/p' deployment/genesis.toml)
    cd hosts/archive.example.net/state/leasehold
    old_directory=$(ls -d archive-1-*)
    mkdir archive-1-$chain_id
    chown --reference $old_directory archive-1-$chain_id
    mv $old_directory/recordings archive-1-$chain_id/`);
  await runCommand(`deployment/manage install ${ALL_NODES} && deployment/manage wait ${ALL_NODES}`);
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  await startHost("archive");
  await createDeployment({ footer: '[[archive]]\nnumber = 1\nhost = "archive.example.net"' });
  const oldClient = await connect(PROFILE_PATH);
  const oldGame = await oldClient.delegate("match", {
    keys: [KEY],
    privatePrefixes: [KEY],
    record: true,
  });
  await oldGame.resetSlot(2);
  const playerOptions = { keys: [KEY], operations: ["put"], readable: [KEY] };
  const player = await oldClient.join(oldGame.issueToken(2, playerOptions));
  await commitHand(player, "eve's hand");
  await commitHand(oldGame, "empty");
  await runCommand("leasehold backup monday.backup");
  for (const slot of isControl ? [] : [1, 2]) await oldGame.resetSlot(slot);
  await commitHand(oldGame, "lost");
  await sleep(4000);
  oldClient.close();
  await restoreWithRecordings();

  const client = await connect(PROFILE_PATH);
  const game = await client.attach("match", { autoResume: true });
  await commitHand(await client.join(game.issueToken(1, playerOptions)), "ann's hand");
  await commitHand(game, "empty");
  await game.resetSlot(1);
  await commitHand(game, "bob's hand");
  const listHands = async (options) =>
    (await readFrames(client, "match", options)).frames.map(({ state }) => state.getText(KEY));
  const hands = await listHands({ token: game.issueToken(1, { readable: [KEY] }) });
  const message = `Bob's token reads ${JSON.stringify(hands)}, and the owner ${JSON.stringify(await listHands())}`;
  if (!hands.includes("bob's hand")) throw new Error(message);
  const problems = hands.includes("ann's hand") ? [message] : [];
  const earlierHands = await listHands({ token: game.issueToken(2, playerOptions) });
  if (!earlierHands.includes("eve's hand")) {
    problems.push(`slot 2 reads only ${JSON.stringify(earlierHands)}`);
  }
  return createVerdict(problems, message);
});
