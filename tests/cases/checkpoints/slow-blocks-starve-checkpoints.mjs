// BR-10, DEL-6, DEL-23: the voters' syncs take SYNC_MS (1400), and an executor has a round trip of
// ROUND_TRIP_MS (60) to them. The chain advances and the executor keeps its lease, so its matches must
// keep committing, and one must end at its end_height. --control leaves the round trip out.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const syncMs = process.env.SYNC_MS ?? "1400";
  const roundTripMs = isControl ? 0 : Number(process.env.ROUND_TRIP_MS ?? 60);
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const library = `${cluster.directory}/disk-faults.so`;
  const source = fileURLToPath(new URL("../support/disk-faults.c", import.meta.url));
  execFileSync("cc", ["-shared", "-fPIC", "-o", library, source]);
  const env = {
    ...process.env,
    LD_PRELOAD: library,
    DISK_FAULT_DIRECTORY: cluster.directory,
    DISK_DELAY_MS: syncMs,
  };
  cluster.voters.forEach((node) => (node.environment = env));
  (await addLedgerProxies(cluster.executors[0])).delayMs = roundTripMs / 2;
  await cluster.startNodes();
  const client = await cluster.connect();
  const [revoked] = await Promise.all(
    [
      ["revoked", undefined],
      ["running", undefined],
      ["expiring", 8000],
    ].map(async ([name, durationMs]) => {
      const handle = await client.delegate(name, { keys: [name], durationMs });
      const match = { handle, rolledBackCount: 0 };
      match.timer = setInterval(async () => {
        const { committed } = await handle.apply(new Transaction().add(name, 1));
        committed.catch((error) => (match.rolledBackCount += Number(error.code === "rolled_back")));
      }, 200);
      return match;
    }),
  );
  await sleep(2000);
  fs.writeFileSync(`${cluster.directory}/delay`, "");
  await sleep(12000);
  const getSequence = async () => (await client.getDelegation("running")).committedSequence;
  const [startSequence, startHeight] = [await getSequence(), await client.getHeight()];
  clearInterval(revoked.timer);
  revoked.handle.revoke().catch(() => {});
  await sleep(40000);
  const committedCount = (await getSequence()) - startSequence;
  const height = await client.getHeight();
  const [running, expiring, revokedInfo] = await Promise.all(
    ["running", "expiring", "revoked"].map((name) => client.getDelegation(name)),
  );
  if (running.end) throw new Error(`the running match ended: ${running.end.reason}`);
  return {
    hasPassed: committedCount > 0 && Boolean(expiring.end) && revoked.rolledBackCount === 0,
    message:
      `with syncs of ${syncMs} ms and a round trip of ${roundTripMs} ms, ${committedCount} transactions ` +
      `committed in 40 s and ${height - startHeight} blocks; at height ${height} the match with end_height ` +
      `${expiring.terms.endHeight} is ${expiring.end?.reason ?? "still locked"}; the revoked match ` +
      `${revokedInfo.end?.isReverted ? "reverted" : "did not revert"} and lost ${revoked.rolledBackCount} transactions`,
  };
});
