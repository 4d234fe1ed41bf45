// P5: three executors have a round trip of ROUND_TRIP_MS (1400) to the voters, whose syncs then take SYNC_MS (1400).
// No executor is paused or disconnected, so none may lose its lease. --control leaves the syncs fast.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const syncMs = isControl ? "1" : (process.env.SYNC_MS ?? "1400");
  const roundTripMs = Number(process.env.ROUND_TRIP_MS ?? 1400);
  const cluster = await Cluster.create({ executorCount: 3, genesis: {} });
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
  const links = await Promise.all(cluster.executors.map((it) => addLedgerProxies(it)));
  await cluster.startNodes();
  const client = await cluster.connect();
  let rolledBackCount = 0;
  const names = cluster.executors.map(({ name }) => name);
  for (const name of names) {
    const match = await client.delegate(name, { keys: [name], executor: name, autoRevoke: false });
    setInterval(async () => {
      const { committed } = await match.apply(new Transaction().add(name, 1));
      committed.catch((error) => (rolledBackCount += Number(error.code === "rolled_back")));
    }, 300);
  }
  links.forEach((link) => (link.delayMs = roundTripMs / 2));
  await sleep(10000);
  const listEnds = () =>
    Promise.all(names.map(async (name) => (await client.getDelegation(name)).end));
  if ((await listEnds()).some(Boolean)) throw new Error("a match ended before the slow syncs");
  fs.writeFileSync(`${cluster.directory}/delay`, "");
  const expiryHeights = {};
  for (const deadline = Date.now() + 45000; Date.now() < deadline; await sleep(300)) {
    for (const lease of await client.listLeases())
      expiryHeights[lease.executor] = lease.expiryHeight;
  }
  const reverts = (await listEnds()).flatMap((end, index) =>
    end?.isReverted
      ? `${end.reason} at height ${end.height} with expiry height ${expiryHeights[names[index]]}`
      : [],
  );
  return {
    hasPassed: reverts.length === 0,
    message: `with syncs of ${syncMs} ms and a round trip of ${roundTripMs} ms, ${reverts.length} of ${names.length} matches reverted [${reverts.join("; ")}] and ${rolledBackCount} transactions were rolled back`,
  };
});
