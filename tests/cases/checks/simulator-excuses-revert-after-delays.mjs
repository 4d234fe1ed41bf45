// P5: each message between the executors and the voters takes DELAY_MS (2400) for 20 s. The executors run, are not
// paused, and reach every voter, so none may lose its lease. --control uses 500 ms.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const delayMs = isControl ? 500 : Number(process.env.DELAY_MS ?? 2400);
  const cluster = await Cluster.create({ executorCount: 4, genesis: {} });
  const links = await Promise.all(cluster.executors.map((it) => addLedgerProxies(it)));
  await cluster.startNodes();
  const client = await cluster.connect();
  const names = cluster.executors.map(({ name }) => name);
  for (const name of names) {
    const match = await client.delegate(name, { keys: [name], executor: name, autoRevoke: false });
    setInterval(() => match.apply(new Transaction().add(name, 1)).catch(() => {}), 300);
  }
  await sleep(3000);
  links.forEach((link) => (link.delayMs = delayMs));
  await sleep(20_000);
  const infos = await Promise.all(names.map((name) => client.getDelegation(name)));
  const reasons = infos.filter(({ end }) => end?.isReverted).map(({ end }) => end.reason);
  return {
    hasPassed: reasons.length === 0,
    message: `with ${delayMs} ms each way, ${reasons.length} of ${names.length} matches reverted [${reasons}]`,
  };
});
