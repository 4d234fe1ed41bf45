// Step 2 of "Recover from an outage": two voters are gone, so root starts the other three once with
// --unsafe-poll-answers. They write a new log segment. Afterwards they must start from their units again.
// --control runs that command as the unit's user, as the guide does.
import { randomBytes } from "node:crypto";
import { Transaction, connect, isControl, log, runCase } from "../support/case.mjs";
import { GAME, createDeployment, runCommand, tryCommand } from "../support/deployment.mjs";

const VOTERS = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);
const SURVIVORS = VOTERS.slice(0, 3);
const runOnHost = (name, command) =>
  runCommand(`ssh root@${name}.example.net 'set -e; ${command}'`);

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand(`deployment/manage kill ${VOTERS.join(" ")}`);
  for (const name of SURVIVORS) {
    const launcher = isControl ? `runuser -u leasehold-${name} --` : "";
    await runOnHost(
      name,
      `${launcher} leasehold ledger --config /etc/leasehold/${name}/node.toml --unsafe-poll-answers 2 \
      </dev/null >/var/lib/manual.log 2>&1 & echo $! >/var/lib/manual.pid`,
    );
  }
  await runCommand(`deployment/manage wait ${SURVIVORS.join(" ")}`);
  const client = await connect("deployment/profiles/game/profile.toml");
  // A segment has 64 MiB.
  const writeRecords = async (worker) => {
    for (let round = 0; round < 32; round++) {
      const transaction = new Transaction();
      for (let index = 0; index < 9; index++)
        transaction.put(`match/${worker}/${index}`, randomBytes(62_000));
      await client.write(transaction);
    }
  };
  await Promise.all([0, 1, 2, 3].map(writeRecords));
  await runCommand(
    "deployment/manage install ledger-4 ledger-5 && deployment/manage wait ledger-4 ledger-5",
  );
  for (const name of SURVIVORS) {
    await runOnHost(
      name,
      "id=$(cat /var/lib/manual.pid); kill $id; tail --pid=$id -s 0.1 -f /dev/null",
    );
    await runCommand(`deployment/manage install ${name}`);
    if ((await tryCommand(`deployment/manage wait ${name}`, 20_000)).status !== 0) {
      log(await runOnHost(name, "ls -l /var/lib/leasehold/*; tail -n 1 /var/lib/*.service.log"));
      return { hasPassed: false, message: `${name} does not start from its unit` };
    }
  }
  await runCommand(`leasehold put match/last value ${GAME}`);
  return { hasPassed: true, message: "every voter runs from its unit" };
});
