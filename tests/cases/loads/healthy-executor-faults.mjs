/**
 * P5: draws only faults that leave every executor healthy (pauses of under 3 s, cuts that leave a
 * connected follower), beside at most one ledger fault per round, and reports each lost lease.
 * Options: --seconds N, --executors N, --max-pauses N, --max-cuts N, --bytes N, --ledger-faults NAME,...
 */
import { getOption, getTime, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLeaseIds, startMatches } from "../support/bridge-matches.mjs";
import { drawInteger, pickItem } from "../support/history-workload.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: getOption("executors", 16), bridge: true });
  const client = cluster.bridge.createClient();
  await Promise.all(
    cluster.executors.map(({ name }) =>
      startMatches(client, {
        prefix: name,
        count: 1,
        valueBytes: getOption("bytes", 100),
        options: { executor: name, autoResume: true },
      }),
    ),
  );
  let [trialCount, lossCount] = [0, 0];
  for (const deadline = getTime() + getOption("seconds", 150); getTime() < deadline;) {
    await sleep(2000);
    const [leaseIds, leader] = [await getLeaseIds(client), await cluster.findLeader(400)];
    const ledgerFault = pickItem(getOption("ledger-faults", "none,kill,isolate,pause").split(","));
    const plans = cluster.executors.map((executor) => ({
      executor,
      startMs: drawInteger(6000),
      pauses: Array.from({ length: drawInteger(getOption("max-pauses", 2) + 1) }, () => [
        2000 + drawInteger(900),
        pickItem([20, 100, 300, 800]),
      ]),
      cutVoters: [
        leader,
        ...cluster.voters.filter((node) => node !== leader).sort(() => Math.random() - 0.5),
      ].slice(0, drawInteger(getOption("max-cuts", 4) + 1)),
    }));
    const pausesDone = Promise.all(
      plans.map(async ({ executor, startMs, pauses }) => {
        await sleep(startMs);
        for (const pause of pauses) {
          const startTime = getTime();
          executor.child.kill("SIGSTOP");
          await sleep(pause[0]);
          executor.child.kill("SIGCONT");
          pause[0] = Math.round((getTime() - startTime) * 1000);
          await sleep(pause[1]);
        }
      }),
    );
    await sleep(3000);
    const healers = cluster.voters.flatMap((voter) => {
      const executors = plans
        .filter((plan) => plan.cutVoters.includes(voter))
        .map((plan) => plan.executor);
      return executors.length ? [cluster.bridge.dropPackets(executors, [voter], "", true)] : [];
    });
    if (ledgerFault === "kill")
      await cluster.stopNode(leader).then(() => healers.push(() => cluster.startNode(leader)));
    if (ledgerFault === "isolate")
      healers.push(cluster.bridge.dropPackets([leader], cluster.nodes, "", true));
    if (ledgerFault === "pause" && leader.child.kill("SIGSTOP"))
      healers.push(() => leader.child.kill("SIGCONT"));
    await Promise.all([pausesDone.then(() => sleep(2000)), sleep(9000)]);
    healers.forEach((heal) => heal());
    await sleep(2000);
    const nextLeaseIds = await getLeaseIds(client);
    for (const { executor, startMs, pauses, cutVoters } of plans.filter((plan) =>
      plan.pauses.every(([ms]) => ms < 3000),
    )) {
      trialCount++;
      if (nextLeaseIds[executor.name] === leaseIds[executor.name]) continue;
      lossCount++;
      log(
        `${executor.name} lost its lease: ${ledgerFault} of ${leader.name}, cut from [${cutVoters.map((node) => node.name)}], [pause, run] ms ${JSON.stringify(pauses)} from ${startMs - 3000} ms`,
      );
    }
  }
  return {
    hasPassed: lossCount === 0,
    message: `${lossCount} of ${trialCount} healthy executors lost their lease`,
  };
});
