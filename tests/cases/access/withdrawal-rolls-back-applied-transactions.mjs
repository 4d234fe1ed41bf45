// After the withdrawal of a prefix, the executors "commit what they have applied, and hand the records back".
// All delegations get one deadline of 15 blocks, so those whose final checkpoints do not fit into them revert.
// --control hands the same delegations back with `manage stop`.
import { randomBytes } from "node:crypto";
import { Transaction, connect, isControl, log, runCase, waitUntil } from "../support/case.mjs";
import { GAME, createDeployment, readJson, runCommand } from "../support/deployment.mjs";

const MATCH_COUNT = 250,
  RECORD_COUNT = 5,
  RECORD_BYTES = 60_000;
await runCase(async () => {
  await createDeployment();
  const client = await connect("deployment/profiles/game/profile.toml");
  const listKeys = (index) =>
    Array.from({ length: RECORD_COUNT }, (_, record) => `match/${index}/${record}`);
  const handles = await Promise.all(
    Array.from({ length: MATCH_COUNT }, (_, index) =>
      client.delegate(`match/${index}`, {
        keys: listKeys(index),
        checkpointIntervalMs: 60_000,
        autoRevoke: false,
      }),
    ),
  );
  for (const [index, handle] of handles.entries()) {
    const transaction = listKeys(index).reduce(
      (all, key) => all.put(key, randomBytes(RECORD_BYTES)),
      new Transaction(),
    );
    (await handle.apply(transaction)).committed.catch(() => {});
  }
  await runCommand(
    isControl
      ? "deployment/manage stop executor-a executor-b"
      : "leasehold principal withdraw game write:match/",
  );
  const listStates = async () =>
    (await readJson(`leasehold delegations ${GAME}`)).delegations.map(({ state }) => state);
  await waitUntil(
    "all delegations have ended",
    90_000,
    async () => !(await listStates()).includes("active"),
  );
  log("all delegations have ended");
  const revertCount = (await listStates()).filter((state) => state === "reverted").length;
  return {
    hasPassed: revertCount === 0,
    message: `${revertCount} of ${MATCH_COUNT} delegations were reverted`,
  };
});
