// P6: a planned switch keeps the group protected, and one failure then rolls nothing back.
// An executor is drained while the programs of some of its matches fail. The new primary is killed
// after the switch, while the ledger names the drained executor as the standby. A healthy match of
// the same group, which has no program, must lose nothing. With --control no program fails.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleModule, createLargeBody } from "../support/modules.mjs";

const KILL_DELAY_MS = Number(process.env.KILL_DELAY_MS ?? 200);
// if (frame.slot == TIMER_SLOT && record 0 is present) unreachable
const BODY = [
  0, 0x20, 0, 0x28, 2, 32, 0x41, 0x7f, 0x46, 0x20, 0, 0x28, 2, 52, 0x41, 0x7f, 0x47, 0x71, 0x04,
  0x40, 0, 0x0b, 0x0b,
];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3 });
  const client = await cluster.connect();
  const [drained, promoted, spare] = cluster.executors;
  // Without the spare executor, all matches get the same standby.
  await cluster.stopNode(spare, "SIGTERM");
  // The unused function delays the spare's attachment by the time of a compilation.
  const program = await client.deployProgram(assembleModule([BODY, createLargeBody(4000)]));
  const options = { standby: true, executor: drained.name };
  const healthy = await client.delegate("healthy", { ...options, keys: ["score"] });
  const faulty = await Promise.all(
    Array.from({ length: 10 }, (_, index) =>
      client.delegate(`faulty/${index}`, {
        ...options,
        keys: [`trigger/${index}`],
        program,
        tickMs: 50,
      }),
    ),
  );
  await faulty[0].call("move");
  await waitUntil("the standbys", 30_000, () =>
    [healthy, ...faulty].every((game) => game.standby === promoted.name),
  );
  await sleep(2000);
  cluster.startNode(spare);
  await waitUntil("the spare's lease", 30_000, async () =>
    (await client.listLeases()).some((lease) => lease.executor === spare.name && !lease.isDraining),
  );

  const startTime = Date.now(),
    logLine = (line) => console.log(`${Date.now() - startTime} ms: ${line}`);
  let isRunning = true,
    rolledBackCount = 0,
    standbyAtKill;
  healthy.addListener(async (event) => {
    if (event.type === "ended") logLine(`the healthy match ended: ${event.delegation.end.reason}`);
    if (event.type !== "failed_over") return;
    logLine(`the primary is ${event.executor}`);
    if (event.executor !== promoted.name) return;
    await sleep(KILL_DELAY_MS);
    cluster.signalNode(promoted, "SIGKILL");
    standbyAtKill = (await client.getDelegation(healthy.number)).standby;
    logLine(`killed ${promoted.name}; the ledger names the standby ${standbyAtKill}`);
  });
  for (const game of [healthy, ...faulty])
    (async () => {
      for (let count = 0; isRunning && count < 2000; count++, await sleep(30)) {
        const applied = await (game === healthy
          ? game.apply(new Transaction().add("score", 1))
          : game.call("move"));
        if (game === healthy)
          applied.committed.catch(
            (error) => (rolledBackCount += Number(error.code === "rolled_back")),
          );
      }
    })();
  // Each program fails ten ticks after its trigger, so one fails in every 100 ms around the switch.
  if (!isControl)
    faulty.forEach((game, index) =>
      sleep(100 * index).then(() => game.apply(new Transaction().put(`trigger/${index}`, "1"))),
    );
  await sleep(300);
  cluster.signalNode(drained, "SIGTERM");
  await sleep(14_000);
  isRunning = false;
  cluster.searchLogs(/ERROR/, cluster.executors).forEach((line) => console.log(line));
  if (!standbyAtKill) throw new Error("expected a switch, and a standby at the time of the kill");
  return {
    hasPassed: rolledBackCount === 0,
    message: `${rolledBackCount} applied transactions of the healthy match were rolled back`,
  };
});
