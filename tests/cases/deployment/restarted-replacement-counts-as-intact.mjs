// Two voters were down while a block started delegation 1, and two of the three that have it are replaced.
// While those four catch up from ledger-3, its disk is lost too, and one replacement restarts.
// The voters must refuse to continue the chain, or the next match gets number 1 again (OPS-26, LED-9).
// --control restarts no replacement.
import { randomBytes } from "node:crypto";
import { Transaction, connect, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  readJson,
  runCommand,
} from "../support/deployment.mjs";

const getStatePath = (voters) => `hosts/ledger-${voters}.example.net/state/leasehold`;

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand(`leasehold put --integer wallet/ann 100 wallet/bob 100 ${GAME}`);
  await runCommand("leasehold transfer-leadership --to ledger-3");
  await runCommand("deployment/manage kill ledger-4 ledger-5");
  const client = await connect("deployment/profiles/game/profile.toml");
  for (let round = 0; round < 40; round++) {
    const transaction = new Transaction();
    for (let index = 0; index < 9; index++) transaction.put(`match/${index}`, randomBytes(65_000));
    await client.write(transaction);
  }
  client.close();
  const first = await readJson(
    `leasehold delegate wallet/ann --name match/ann --interval 60s ${GAME}`,
  );
  await runCommand(`leasehold apply ${first.number} --integer --put wallet/ann=7 ${GAME}`);

  await runCommand(`set -e
    deployment/manage kill ledger-{1..3}
    rm -r ${getStatePath("[12]")}/*
    ssh root@ledger-3.example.net tc qdisc add dev eth0 root tbf rate 100mbit burst 128k latency 50ms
    deployment/manage install ledger-{1..5}`);
  await waitUntil(
    "ledger-1 has a part of the log",
    30_000,
    async () => {
      const byteCount = await runCommand(`cat ${getStatePath(1)}/*/*.log | wc -c`);
      return Number(byteCount) > 500_000;
    },
    { intervalMs: 200 },
  );
  await runCommand(`deployment/manage kill ledger-3 && rm -r ${getStatePath(3)}/*`);
  await printCommand(`du -s ${getStatePath("?")}`);
  await runCommand(`deployment/manage install ledger-3 ${isControl ? "" : "ledger-1"}`);
  await sleep(3000);

  const { status } = await printCommand(
    `leasehold put --integer wallet/eve 1 --timeout 15s ${GAME}`,
  );
  if (status !== 0) return { hasPassed: true, message: "the voters refuse to continue the chain" };
  const second = await readJson(`leasehold delegate wallet/bob --name match/bob ${GAME}`);
  return {
    hasPassed: false,
    message: `the chain continued without committed blocks: match/ann was delegation ${first.number}, and match/bob is ${second.number}`,
  };
});
