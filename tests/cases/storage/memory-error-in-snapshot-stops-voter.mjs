// Faulty memory changes one record on one follower. No transaction touches that record, so the node does not diverge,
// and its next snapshot has the wrong value under valid checksums. After a restart, the node must notice
// that and copy the state from its peers (OPS-24, OPS-25).
// --replace makes that node the leader and replaces ledger-5 instead, which fetches the snapshot.
// --control leaves the memory unchanged.
import { randomBytes } from "node:crypto";
import {
  CHECKOUT,
  Transaction,
  connect,
  isControl,
  log,
  pollUntil,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { createDeployment, printCommand, readJson, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  const name = (await readJson("leasehold status")).leader === "ledger-1" ? "ledger-2" : "ledger-1";
  await runCommand(`set -e
    sed -i '2a snapshot_interval_bytes = 20000' deployment/nodes/${name}/node.toml
    deployment/manage restart ${name}`);
  const client = await connect("deployment/profiles/game/profile.toml");
  const pid = await runCommand(`pgrep -f '^/usr/local/bin/leasehold ledger .*/${name}/'`);
  const script = `${CHECKOUT}/tests/cases/support/change-memory.py`;
  const readBalance = async () => {
    const url = `https://${name}.example.net:7100/v1/records?key=${key}`;
    const body = await runCommand(`curl -s --cacert deployment/monitoring/ca.pem '${url}'`);
    return Buffer.from(JSON.parse(body).records[0].value, "base64").readBigUInt64LE();
  };
  let key;
  // The script can miss the record, so each attempt uses a new one.
  await waitUntil(
    "the memory has changed",
    30_000,
    async () => {
      const marker = randomBytes(12);
      key = `wallet/${randomBytes(4).toString("hex")}`;
      await client.write(new Transaction().put(key, Buffer.concat([Buffer.alloc(8), marker])));
      await client.write(new Transaction().add(key, 999_999));
      await sleep(1000);
      if (isControl) return true;
      await runCommand(`python3 ${script} ${pid} ${marker.toString("hex")}`);
      return (await readBalance()) !== 999_999n;
    },
    { intervalMs: 200 },
  );

  const readSnapshotSize = () =>
    runCommand(`stat -c %s hosts/${name}.example.net/state/leasehold/*/snapshot || echo 0`);
  await waitUntil("the node has a new snapshot", 60_000, async () => {
    await client.write(new Transaction().put("wallet/padding", randomBytes(30_000)));
    return Number(await readSnapshotSize()) > 30_000;
  });
  log(`${name} reads ${await readBalance()}, and the committed balance is 999999`);
  log((await readJson("leasehold status")).nodes.map((node) => node.agreement).join(" "));

  const isReplacement = process.argv.includes("--replace");
  const target = isReplacement ? "ledger-5" : name;
  if (isReplacement)
    await runCommand(`set -e
      leasehold transfer-leadership --to ${name}
      deployment/manage kill ledger-5
      rm -r hosts/ledger-5.example.net/state/leasehold/*`);
  // The simulated systemd restarts nothing, so this repeats the start.
  for (let attempt = 0; attempt < 3; attempt++) {
    await runCommand(`deployment/manage install ${target}`);
    if ((await printCommand(`deployment/manage wait ${target}`, 8000)).status === 0) {
      const hasBalance = async () => (await readBalance()) === 999_999n;
      const isRepaired = Boolean(await pollUntil(20_000, hasBalance, { retriesErrors: true }));
      const message = `${target} is ready after a restart, and ${name} is ${isRepaired ? "" : "not "}repaired`;
      return { hasPassed: isRepaired, message };
    }
  }
  const line = await runCommand(`tail -n 1 hosts/${target}.example.net/state/*.log`);
  return { hasPassed: false, message: `${target} exits at each of 3 starts: ${line}` };
});
