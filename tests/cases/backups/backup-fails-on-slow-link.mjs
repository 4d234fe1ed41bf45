// `backup` reads 360 kB over a link of 64 kbit/s. It then reads 30 MB over a link that carries nothing for 20 s,
// as when TCP backs off after a burst of lost packets. Both must succeed. --control has no slow link.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { createLink, startProxy } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  const writeRecords = (count) =>
    Promise.all(
      Array.from({ length: count }, (_, index) =>
        client.write(new Transaction().put(`record/${count}/${index}`, randomBytes(60000))),
      ),
    );
  const [link, profilePath] = [createLink(), `${cluster.directory}/admin.toml`];
  let voters;
  editToml(profilePath, (profile) => ({ voters } = profile));
  voters = await Promise.all(voters.map((address) => startProxy(address, link)));
  editToml(profilePath, (profile) => (profile.voters = voters));
  const saveBackup = (name) =>
    cluster
      .runCommand("admin", "backup", `${cluster.directory}/${name}`, "--from", "ledger-1")
      .catch((error) => error.stderr);

  await writeRecords(6);
  link.downBytesPerS = isControl ? Infinity : 8000;
  const outputs = [await saveBackup("slow")];

  for (let count = 45; count < 55; count++) await writeRecords(count);
  [link.downBytesPerS, link.downBytes] = [10e6, 0];
  const output = saveBackup("interrupted");
  await waitUntil("the first megabyte", 30000, () => link.downBytes > 1e6);
  link.isCut = !isControl;
  await sleep(20000);
  link.isCut = false;
  outputs.push(await output);
  return {
    hasPassed: outputs.every((text) => text.startsWith("saved height")),
    message: outputs.map((text) => text.trim()).join("; "),
  };
});
