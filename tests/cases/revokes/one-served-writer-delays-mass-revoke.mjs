// P4: a write covers one delegation, and the ledger takes `--writes` (100) per second. An executor is cut from the
// writers of `--matches` (800) matches, while one other match of the same owner still reaches it. The 800 must end
// within 15 s, and the other must continue. --control cuts its writer too.
import { Transaction, getOption, getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({
    executorCount: 1,
    genesis: { writes_per_s: getOption("writes", 100), max_delegations_per_write: 1 },
    bridge: true,
  });
  const [client, otherClient] = [cluster.bridge.createClient(0), cluster.bridge.createClient(1)];
  const served = await otherClient.delegate("served", { keys: ["served"] });
  setInterval(() => served.apply(new Transaction().add("served", 1)).catch(() => {}), 200);
  const matchCount = getOption("matches", 800);
  for (let start = 0; start < matchCount; start += 40) {
    const names = Array.from({ length: 40 }, (_, index) => `match/${start + index}`);
    await Promise.all(
      names.map((name) =>
        client.delegate(name, { keys: [name] }).then((handle) => handle.addListener(() => {})),
      ),
    );
  }
  await sleep(3000);
  cluster.bridge.dropPackets(
    cluster.executors,
    cluster.bridge.clientHosts.slice(0, isControl ? 2 : 1),
    "",
    true,
  );
  const startTime = getTime();
  const countActive = async () => (await otherClient.listLeases())[0].delegationCount;
  while (getTime() < startTime + 60 && (await countActive()) > 1) await sleep(200);
  const seconds = getTime() - startTime;
  const { end } = await otherClient.getDelegation("served");
  return {
    hasPassed: seconds <= 15 && (isControl || !end),
    message: `${await countActive()} delegations are active after ${seconds.toFixed(1)} s; the end of the served match is ${end?.reason ?? "none"}`,
  };
});
