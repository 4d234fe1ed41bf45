// Faulty memory changes one record on the only replica, which `backup` prefers. Its state then fails the verification.
// "Back up" says that the command tries the next node if one fails, and five voters are intact (OPS-18).
// --control leaves the memory unchanged.
import { randomBytes } from "node:crypto";
import {
  CHECKOUT,
  Transaction,
  connect,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { createDeployment, printCommand, runCommand, startHost } from "../support/deployment.mjs";

const BALANCE = 999_999n;

async function readReplicaBalance(key) {
  const url = `https://replica-1.example.net:7100/v1/records?key=${key}`;
  const body = await runCommand(`curl -s --cacert deployment/monitoring/ca.pem '${url}'`);
  return Buffer.from(JSON.parse(body).records[0].value, "base64").readBigUInt64LE();
}

await runCase(async () => {
  await startHost("replica-1");
  await createDeployment({
    executors: { a: "cores = 1" },
    footer: '[[replica]]\nnumber = 1\nhost = "replica-1.example.net"',
  });
  const client = await connect("deployment/profiles/game/profile.toml");
  const pid = await runCommand("pgrep -f '^/usr/local/bin/leasehold ledger .*/replica-1/'");
  const script = `${CHECKOUT}/tests/cases/support/change-memory.py`;
  // The script can miss the record, so each attempt uses a new one.
  await waitUntil(
    "the memory has changed",
    30_000,
    async () => {
      const marker = randomBytes(12);
      const key = `wallet/${randomBytes(4).toString("hex")}`;
      await client.write(new Transaction().put(key, Buffer.concat([Buffer.alloc(8), marker])));
      await client.write(new Transaction().add(key, BALANCE));
      await sleep(1000);
      if (isControl) return true;
      await runCommand(`python3 ${script} ${pid} ${marker.toString("hex")}`);
      return (await readReplicaBalance(key)) !== BALANCE;
    },
    { intervalMs: 200 },
  );
  await runCommand("leasehold backup voter.backup --from ledger-1");
  let failureCount = 0;
  for (let attempt = 0; attempt < 3; attempt++)
    if ((await printCommand(`leasehold backup ${attempt}.backup`)).status !== 0) failureCount++;
  return {
    hasPassed: failureCount === 0,
    message: `${failureCount} of 3 backups fail, and one with --from ledger-1 succeeds`,
  };
});
