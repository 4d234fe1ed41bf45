// Only deployment/genesis.toml counts the restores. A second restore from a copy that
// precedes the first one uses the same generation, although every host has the newer genesis file. So numbers repeat,
// and a reader with a cursor of the lost chain skips an outcome without an error.
// --control renews the copy after the first restore, as the guide asks.
import { isControl, log, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  printCommand,
  readJson,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";

async function playMatch(name) {
  const { number } = await readJson(`leasehold delegate ${name} --name ${name} ${GAME}`);
  await runCommand(`leasehold undelegate ${number} ${GAME}`);
  return number;
}

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand("leasehold backup monday.backup && cp -a deployment saved");
  await restoreBackup("monday.backup");
  if (isControl) await runCommand("rm -r saved && cp -a deployment saved");
  const lostNumber = await playMatch("match/lost");
  const { next_cursor: cursor } = await readJson("leasehold outcomes");

  await runCommand(
    `rm -r deployment && cp -a saved deployment && deployment/manage kill ${ALL_NODES}`,
  );
  const restore = await printCommand(
    `leasehold restore monday.backup && deployment/manage install ${ALL_NODES}`,
  );
  if (restore.status !== 0 && /generation/.test(restore.stderr))
    return { hasPassed: true, message: "the stale copy was refused" };
  await runCommand(`deployment/manage wait ${ALL_NODES}`, 60_000);
  const newNumber = await playMatch("match/skipped");
  await playMatch("match/later");
  const page = await readJson(`leasehold outcomes --after ${cursor}`);
  log(JSON.stringify(page));
  return {
    hasPassed: newNumber !== lostNumber && page.error?.code === "chain_mismatch",
    message: `delegation numbers are ${lostNumber} and ${newNumber}; the lost cursor ${cursor} got ${page.error?.code ?? page.outcomes.map((entry) => entry.name)}`,
  };
});
