// Faulty memory changes another record on each of three voters, whose next snapshots then have wrong state hashes.
// A write to those records starts a dispute. "Nodes that disagree" of docs/guides/operations.md must end it, and lose
// no block. --control changes no memory.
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
import {
  createDeployment,
  printCommand,
  readJson,
  runCommand,
  tryCommand,
} from "../support/deployment.mjs";

const BALANCE = 999_999n;
const VOTERS = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);
const getDataDirectory = (name) => `hosts/${name}.example.net/state/leasehold/${name}-*`;

/** Returns the key of the record. */
async function corruptRecord(client, name) {
  const pid = await runCommand(`pgrep -f '^/usr/local/bin/leasehold ledger .*/${name}/'`);
  let key;
  // The script can miss the record, so each attempt uses a new one.
  const changeMemory = async () => {
    const marker = randomBytes(12);
    key = `wallet/${randomBytes(4).toString("hex")}`;
    await client.write(new Transaction().put(key, Buffer.concat([Buffer.alloc(8), marker])));
    await client.write(new Transaction().add(key, BALANCE));
    await sleep(1000);
    if (isControl) return true;
    const script = `${CHECKOUT}/tests/cases/support/change-memory.py`;
    await runCommand(`python3 ${script} ${pid} ${marker.toString("hex")}`);
    const url = `https://${name}.example.net:7100/v1/records?key=${key}`;
    const body = await runCommand(`curl -s --cacert deployment/monitoring/ca.pem '${url}'`);
    return Buffer.from(JSON.parse(body).records[0].value, "base64").readBigUInt64LE() !== BALANCE;
  };
  await waitUntil(`the memory of ${name} has changed`, 120_000, changeMemory);
  return key;
}

async function isIntact(name) {
  const { status } = await printCommand(`ssh root@${name}.example.net \
    leasehold ledger --config /etc/leasehold/${name}/node.toml --save-backup /var/lib/leasehold/$RANDOM.backup`);
  return status === 0;
}

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand(`set -e
    sed -i '2a snapshot_interval_bytes = 20000' deployment/nodes/ledger-*/node.toml
    deployment/manage install ${VOTERS.join(" ")}; deployment/manage wait ${VOTERS.join(" ")}`);
  const client = await connect("deployment/profiles/game/profile.toml");
  const keys = [];
  for (const name of VOTERS.slice(0, 3)) keys.push(await corruptRecord(client, name));
  await runCommand("touch corrupted");
  const hasNewSnapshots = async () => {
    const command = `find ${getDataDirectory("ledger-*")}/snapshot -newer corrupted -size +25k`;
    if ((await tryCommand(command)).stdout.trim().split("\n").length === VOTERS.length) return true;
    await client.write(new Transaction().put("wallet/padding", randomBytes(30_000)));
  };
  await waitUntil("each voter has a new snapshot", 120_000, hasNewSnapshots);
  client.write(keys.reduce((all, key) => all.add(key, 1), new Transaction())).catch(() => {});
  const isDisputed = async () =>
    (await readJson("leasehold status --timeout 3s")).nodes?.some(
      (node) => node.agreement === "disputed",
    );
  if (!isControl) await waitUntil("the state is disputed", 60_000, isDisputed);

  await runCommand(`deployment/manage stop ${VOTERS.join(" ")}`);
  const intact = [];
  for (const name of VOTERS) if (await isIntact(name)) intact.push(name);
  if (intact.length !== (isControl ? 5 : 2)) throw new Error(`the intact voters are ${intact}`);
  for (const name of VOTERS.filter((name) => !intact.includes(name))) {
    await runCommand(`find ${getDataDirectory(intact[0])} -maxdepth 1 \\( -name snapshot -o -name 'store-*' \\) \
      -exec cp -a {} ${getDataDirectory(name)}/ ';'`);
    await isIntact(name);
  }
  await runCommand(`deployment/manage install ${VOTERS.join(" ")}`);
  const balances = await client.read(keys).then(
    (records) => keys.map((key) => records.getInteger(key)),
    (error) => [error.code],
  );
  return {
    hasPassed: balances.every(
      (it) => it === balances[0] && (it === BALANCE || it === BALANCE + 1n),
    ),
    message: `the balances of ${BALANCE} are read as ${balances}`,
  };
});
