// A successor stays in its region while that has a usable executor with capacity.
// A match whose ticks return Err is revoked on one executor of the region "eu" and resumed on the
// other, which is then drained. With --control the ticks succeed.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLatestDelegation } from "../support/delegations.mjs";
import { assembleModule } from "../support/modules.mjs";

const MESSAGE = "waiting for players";
// if (frame.slot == TIMER_SLOT) reject(0, MESSAGE.length)
const REJECT_TICKS = [
  0,
  0x20,
  0,
  0x28,
  2,
  32,
  0x41,
  0x7f,
  0x46,
  0x04,
  0x40,
  0x41,
  0,
  0x41,
  MESSAGE.length,
  0x10,
  0,
  0x0b,
  0x0b,
];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3, regions: "eu,us" });
  const client = await cluster.connect();
  const leases = await client.listLeases();
  const [first, second] = leases
    .filter((lease) => lease.region === "eu")
    .map((lease) => cluster.getNode(lease.executor));
  const program = await client.deployProgram(
    assembleModule([isControl ? [0, 0x0b] : REJECT_TICKS], MESSAGE),
  );
  const game = await client.delegate("lobby", {
    keys: ["lobby/item"],
    program,
    tickMs: 100,
    region: "eu",
    executor: first.name,
  });
  const origin = game.number;
  await game.call("join");
  game.close();
  await sleep(2500);
  await cluster.runJsonCommand("client", "revoke", origin);
  await cluster.runJsonCommand("client", "resume", origin);
  await sleep(3000);
  const before = await getLatestDelegation(client, origin);
  if (before.executor !== second.name || before.end)
    throw new Error(`expected an active successor on ${second.name}`);
  console.log(
    `delegation ${before.assignment.number} is on ${second.name}; program_error: ${before.programError}`,
  );

  await cluster.stopNode(second, "SIGTERM");
  const after = await getLatestDelegation(client, origin);
  const idle = (await client.listLeases()).find((lease) => lease.executor === first.name);
  if (!idle || after.end)
    throw new Error(`expected a lease of ${first.name} and an active successor`);
  const region = leases.find((lease) => lease.executor === after.executor).region;
  return {
    hasPassed: region === "eu",
    message: `the successor of a match in region "eu" runs on ${after.executor} in region "${region}"; ${first.name} in "eu" has ${idle.delegationCount} of ${idle.capacity} delegations`,
  };
});
