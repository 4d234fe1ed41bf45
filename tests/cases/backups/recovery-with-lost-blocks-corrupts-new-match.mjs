// Three voters lose their disks, and with them the blocks that started delegation 1. The executor still runs it.
// No later match may get that number, or the executor commits one match's values to the other's records (P1, P2).
// The voters must refuse to continue the chain, also without their `started/` markers. After the recovery of
// "Corrupt files" in docs/guides/operations.md, a read replica that had the lost blocks must serve again.
// --control leaves the two intact voters running until the others fail, so that no block is lost.
import { isControl, log, runCase, sleep, waitUntil } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  readJson,
  runCommand,
  startHost,
} from "../support/deployment.mjs";

await runCase(async () => {
  await startHost("replica-1");
  await createDeployment({
    executors: { a: "cores = 1" },
    footer: '[[replica]]\nnumber = 1\nhost = "replica-1.example.net"',
  });
  const bobBalance = process.env.BOB_BALANCE ?? "100";
  await runCommand(`leasehold put --integer wallet/ann 100 wallet/bob ${bobBalance} ${GAME}`);
  await sleep(500);
  if (!isControl) await runCommand("deployment/manage kill ledger-4 ledger-5");
  await runCommand(`leasehold delegate wallet/ann --name match/ann --interval 60s ${GAME}`);
  await runCommand(`leasehold apply 1 --integer --put wallet/ann=7 ${GAME}`);
  await sleep(1000);
  const lostHeight = (await readJson("leasehold status")).height;
  await runCommand(
    "deployment/manage kill ledger-{1..5} && rm -r hosts/ledger-[123].example.net/state/leasehold/*",
  );
  await runCommand("deployment/manage install ledger-{1..5}");
  await printCommand("leasehold get wallet/ann --timeout 4s");

  const runOnEmptyVoters = (command) =>
    runCommand(`for n in 1 2 3; do ssh root@ledger-$n.example.net "${command}"; done`);
  await runOnEmptyVoters(
    "systemctl stop leasehold-ledger-$n.service && rm /etc/leasehold/ledger-$n/started/*",
  );
  await runOnEmptyVoters("systemctl restart leasehold-ledger-$n.service");
  const continuation = await printCommand(
    `leasehold put --integer wallet/eve 1 --timeout 8s ${GAME}`,
  );
  if (continuation.status === 0)
    return { hasPassed: false, message: "the chain continued without three voters' logs" };

  await runCommand(`set -e
    deployment/manage kill $(ls deployment/nodes)
    ssh root@ledger-4.example.net leasehold ledger --config /etc/leasehold/ledger-4/node.toml --save-backup /var/lib/leasehold/last.backup
    ssh root@ledger-4.example.net cat /var/lib/leasehold/last.backup >last.backup
    leasehold restore last.backup
    deployment/manage install $(ls deployment/nodes)
    deployment/manage wait $(ls deployment/nodes)`);
  const { number } = await readJson(`leasehold delegate wallet/bob --name match/bob ${GAME}`);
  log(`match/bob is delegation ${number}`);
  await waitUntil(
    "the chain has passed the lost height",
    30_000,
    async () => (await readJson("leasehold get wallet/ann")).height > lostHeight + 4,
    { intervalMs: 200 },
  );

  const { status } = await printCommand(
    `leasehold apply 1 --integer --put wallet/ann=8 --wait committed --timeout 20s ${GAME}`,
  );
  await printCommand(
    "leasehold get --integer wallet/ann wallet/bob; leasehold status; tail -n 4 hosts/game-a.example.net/state/*.log",
  );
  const [ann, bob] = (await readJson("leasehold get --integer wallet/ann wallet/bob")).records.map(
    (record) => record.integer,
  );
  return {
    hasPassed: number > 1 && bob === bobBalance && (status !== 0 || ann === "8"),
    message: `wallet/ann=8 was ${status === 0 ? "" : "not "}committed; wallet/ann is ${ann}; wallet/bob, which no client wrote, was ${bobBalance} and is ${bob}`,
  };
});
